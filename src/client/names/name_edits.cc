// Changes to names, as they go over the wire.
#include "client/files/staging.h"
#include "client/names/name_calls.h"
#include "wick/threads.h"

namespace wick::name_calls {
namespace {

using proto::NameEdit;

constexpr size_t kRenewalsAtOnce = 32;

struct ActionWriter {
  void operator()(const NameChange::MakeDirectory& mkdir) const {
    edit.set_mkdir(mkdir.with_parent ? NameEdit::WITH_PARENT : NameEdit::ANYWHERE);
    edit.set_future_name(mkdir.future_name);
  }
  void operator()(const Capability& capability) const { edit.set_link(capability.wire()); }
  void operator()(const NameChange::Symlink& symlink) const { edit.set_symlink(symlink.points_to); }
  void operator()(const Upload& upload) const {
    edit.mutable_save()->set_proof(upload.proof);
    edit.mutable_save()->set_bulk_size(upload.bulk.size());
    bulk += upload.bulk.view();
  }
  void operator()(const NameChange::SetAttributes& /*unused*/) const { edit.mutable_set_attributes(); }
  void operator()(const NameChange::Restore& restore) const { edit.set_restore(restore.version); }
  void operator()(const NameChange::Seal& /*unused*/) const { edit.mutable_seal(); }
  void operator()(Removal removal) const { edit.set_unlink(static_cast<NameEdit::Removal>(removal)); }

  NameEdit& edit;
  std::string& bulk;
};

void write_way_back(const WayBack& way, proto::WayBack& wire) {
  wire.set_id(way.id);
  wire.set_root(way.root.wire());
  for (const auto& [name, mode] : way.folders) {
    proto::WayBack::Folder& folder = *wire.add_folders();
    folder.set_name(name);
    folder.set_mode(mode);
  }
}

}  // namespace

void write_edit(Loop& loop, const NameChange& change, NameEdit& edit, std::string& bulk) {
  const NameOptions& options = change.options;
  edit.set_name(change.name);
  if (options.if_version) edit.set_if_version(*options.if_version);
  edit.set_if_serial(options.if_serial);
  if (options.mode) edit.set_mode(*options.mode);
  if (options.modified) edit.set_modified(*options.modified);
  if (options.reservation != nullptr) edit.set_reservation(options.reservation->token());
  edit.set_serial(options.serial ? *options.serial : loop.random_below(INT64_MAX) + 1);
  if (options.changed) edit.set_changed(*options.changed);
  if (options.links) edit.set_links(*options.links);
  edit.set_unfinished(options.unfinished);
  edit.set_interim(options.interim);
  edit.set_outgrows(options.outgrows);
  if (options.rewrite) {
    proto::Rewrite& rewrite = *edit.mutable_rewrite();
    rewrite.set_base(options.rewrite->base);
    rewrite.set_new_serial(options.rewrite->new_serial);
    rewrite.set_keeps_mode(options.rewrite->keeps_mode);
    rewrite.set_yields(options.rewrite->yields);
    rewrite.set_goes_first(options.rewrite->goes_first);
    rewrite.set_saver(options.rewrite->saver);
    rewrite.set_save_number(options.rewrite->save_number);
    rewrite.set_saved_through(options.rewrite->saved_through);
  }
  if (options.output.intent != 0 || options.output.is_blind) {
    edit.mutable_output()->set_intent(options.output.intent);
    edit.mutable_output()->set_is_blind(options.output.is_blind);
    edit.mutable_output()->set_is_newer(options.output.is_newer);
  }
  edit.set_is_output(options.is_output);
  if (options.author) {
    edit.mutable_by()->set_user(options.author->user);
    edit.mutable_by()->set_processor(options.author->node);
    edit.mutable_by()->set_job(options.author->job);
  }
  edit.set_renamed(options.renamed);
  edit.set_tidies(options.tidies);
  if (options.way_back) write_way_back(*options.way_back, *edit.mutable_way_back());
  edit.set_builds_on(options.builds_on);
  for (const MoveId& move : options.settles) {
    proto::MoveId& wire = *edit.add_settles();
    wire.set_group(move.group);
    wire.set_id(move.id);
  }
  edit.set_end_unseen(options.end_unseen);
  edit.set_puts_back(options.puts_back);
  std::visit(ActionWriter{edit, bulk}, change.action);
}

Result<bool> renew_uploads(Loop& loop, const Saves& saves) {
  bool renewed = false;
  WICK_TRY(parallel_for(loop, saves.size(), kRenewalsAtOnce, [&](size_t index) -> Result<void> {
    const auto& [edit, upload] = saves[index];
    if (!upload.renew) return {};
    edit->mutable_save()->set_proof(WICK_TRY(upload.renew()));
    renewed = true;
    return {};
  }));
  return renewed;
}

Result<proto::Changed> send_renewing_uploads(const Client& client, const Capability& directory,
                                             std::span<const NameChange> changes,
                                             proto::ChangeRequest& request, const Via& via) {
  while (true) {
    auto changed = proto::DirectoryStub(client.session.kernel()).change(directory, request, via);
    if (changed || !files::was_upload_lost(changed.error(), client.session.loop().now(), via.deadline))
      return changed;
    Saves saves;
    for (int index = 0; index < request.edits_size(); ++index) {
      if (const Upload* upload = std::get_if<Upload>(&changes[index].action))
        saves.emplace_back(request.mutable_edits(index), *upload);
    }
    if (!WICK_TRY(renew_uploads(client.session.loop(), saves))) return changed;
  }
}

Result<std::vector<Entry>> entries_of(proto::Changed& changed) {
  std::vector<Entry> entries;
  for (auto& wire : *changed.mutable_entries()) {
    auto entry = entry_from(std::move(wire));
    // The change has happened, so this must not be a definite error.
    if (!entry) return fail(Code::outcome_unknown, "the reply is malformed");
    entries.push_back(std::move(*entry));
  }
  return entries;
}

}  // namespace wick::name_calls

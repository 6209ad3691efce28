#include "mount/behind/batch.h"

#include <ranges>

#include "client/files/staging.h"
#include "client/names/name_calls.h"

namespace wick::mount {
namespace {

using Fate = Batch::Save::Fate;
using ChangeFor = std::function<NameChange(Inode&)>;

proto::BatchRequest::Part& add_part(const Client& client, const Batch::Part& part, BatchCall& call) {
  proto::BatchRequest::Part& wire = *call.request.add_parts();
  wire.set_directory(part.directory->entry.capability.wire());
  wire.mutable_changes()->set_file_pass(client.login.file_pass.wire());
  return wire;
}

void add_edit(const Client& client, const BatchCall::Place& place, const ChangeFor& change_for,
              proto::BatchRequest::Part& wire, BatchCall& call) {
  const Batch::Part& part = *place.first;
  const auto& [name, change] = *place.second;
  const auto* save = std::get_if<Batch::Save>(&change.what);
  const Fate fate = save == nullptr ? Fate::stays : save->fate;
  NameChange edit = save != nullptr ? change_for(*save->inode) : std::get<NameChange>(change.what);
  if (change.own_version != 0) edit.options.changed = change.changed;
  // Under a claim the condition has been checked already, perhaps against a version of the job's own. And a
  // removal takes whatever has the name.
  if (part.claimed || fate == Fate::removed) {
    edit.options.if_version.reset();
    edit.options.rewrite.reset();
  }
  edit.options.tidies |= fate == Fate::removed && save->is_tidied;
  edit.options.renamed |= fate == Fate::renamed;
  proto::NameEdit& written = *wire.mutable_changes()->add_edits();
  const size_t bulk_before = call.bulk.size();
  name_calls::write_edit(client.session.loop(), edit, written, call.bulk);
  wire.set_bulk_size(wire.bulk_size() + call.bulk.size() - bulk_before);
  if (fate == Fate::removed || fate == Fate::renamed) written.mutable_save()->set_then_unlink(true);
  if (Upload* upload = std::get_if<Upload>(&edit.action))
    call.uploads.emplace_back(&written, std::move(*upload));
  const bool leaves_entry = !std::holds_alternative<Removal>(edit.action);
  if (!part.claimed && leaves_entry && fate == Fate::stays)
    call.kept_entries[call.cached.size()] = call.places.size();
  if (!part.claimed) call.cached.push_back({part.directory->entry.capability, name});
  if (leaves_entry) call.places.push_back(place);
}

}  // namespace

Batch::Change* Batch::find(const Inode& directory, const std::string& name) {
  const auto part = parts.find(directory.entry.capability.object);
  if (part == parts.end()) return nullptr;
  const auto change = part->second.changes.find(name);
  return change == part->second.changes.end() ? nullptr : &change->second;
}

bool Batch::makes(uint64_t directory) const {
  const auto part = parts.find(directory);
  return part != parts.end() && part->second.made;
}

bool Batch::has_passed(uint64_t directory, std::string_view name) const {
  const auto part = parts.find(directory);
  return part != parts.end() && std::ranges::any_of(part->second.passing, [&](const Named& each) {
           return name.empty() || each.first == name;
         });
}

bool Batch::only_empties(uint64_t directory) const {
  const auto removes = [](const Change& change) {
    const auto* edit = std::get_if<NameChange>(&change.what);
    return edit != nullptr && std::holds_alternative<Removal>(edit->action);
  };
  const auto part = parts.find(directory);
  return part == parts.end() || (!part->second.made && part->second.passing.empty() &&
                                 std::ranges::all_of(part->second.changes | std::views::values, removes));
}

BatchCall write_batch(const Client& client, Batch& batch,
                      const std::function<NameChange(Inode&)>& change_for) {
  BatchCall call;
  auto& resting_on = *call.request.mutable_origin()->mutable_directories();
  for (const ClaimedNameRef& name : batch.names) resting_on.Add(name->claim->id());
  const std::set removed(batch.removed.begin(), batch.removed.end());
  std::vector<uint64_t> order = batch.removed;
  std::erase_if(order, [&](uint64_t object) { return !batch.touches(object); });
  std::ranges::copy_if(batch.parts | std::views::keys, std::back_inserter(order),
                       [&](uint64_t object) { return !removed.contains(object); });
  for (const uint64_t object : order) {
    Batch::Part& part = batch.parts.at(object);
    const Capability& capability = part.directory->entry.capability;
    // One part on the wire may change a name only once.
    for (Batch::Named& named : part.passing)
      add_edit(client, {&part, &named}, change_for, add_part(client, part, call), call);
    proto::BatchRequest::Part& wire = add_part(client, part, call);
    if (part.claimed && !removed.contains(object)) wire.set_modified(part.modified);
    if (part.made) {
      proto::BatchRequest::Made& made = *call.request.add_made();
      made.set_object(object);
      made.set_spare_of(part.spare_of);
      *made.mutable_claim() = part.claimed->claim->terms();
    } else {
      call.addressee = capability;
      if (part.claimed) resting_on.Add(part.claimed->claim->id());
    }

    for (const ClaimedRef& child : part.removed) resting_on.Add(child->claim->id());

    std::vector<BatchCall::Place> renames;
    std::vector<BatchCall::Place> homes;
    for (auto& named : part.changes) {
      auto& [name, change] = named;
      if (const auto* rename = std::get_if<Batch::Rename>(&change.what)) {
        proto::RenameRequest& request = *wire.add_renames();
        // The directory may have been given a new capability since.
        const auto source = batch.parts.find(rename->from_directory.object);
        request.set_from_directory((source == batch.parts.end() ? rename->from_directory
                                                                : source->second.directory->entry.capability)
                                       .wire());
        request.set_from_name(rename->from_name);
        request.set_name(name);
        request.set_changed(change.changed);
        renames.emplace_back(&part, &named);
      } else if (const auto* mkdir = std::get_if<Batch::MakeDirectory>(&change.what)) {
        proto::BatchRequest::Home& home = *wire.add_homes();
        home.set_name(name);
        home.set_object(mkdir->directory->object());
        home.set_mode(mkdir->mode);
        home.set_changed(change.changed);
        homes.emplace_back(&part, &named);
        if (!part.claimed) call.cached.push_back({capability, name});
      } else if (!std::holds_alternative<Batch::RenamedAway>(change.what)) {
        add_edit(client, {&part, &named}, change_for, wire, call);
      }
    }
    for (const auto* later : {&renames, &homes}) std::ranges::copy(*later, std::back_inserter(call.places));
  }
  return call;
}

Result<std::vector<Entry>> BatchCall::send(const Client& client,
                                           const std::function<bool(const TouchedName&)>& may_cache) {
  const Via via{.deadline = client.deadline(), .bulk = bulk.empty() ? Bytes() : Bytes(std::move(bulk))};
  const proto::DirectoryStub stub(client.session.kernel());
  std::vector<Entry> entries;
  const proto::ChangeOrigin own = request.origin();
  const auto send_as = [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = own;
    request.mutable_origin()->MergeFrom(origin);
    Result<proto::Changed> changed = stub.batch(addressee, request, via);
    while (!changed && files::was_upload_lost(changed.error(), client.session.loop().now(), via.deadline)) {
      if (!WICK_TRY(name_calls::renew_uploads(client.session.loop(), uploads))) break;
      changed = stub.batch(addressee, request, via);
    }
    if (!changed) return fail(changed.error());
    entries = WICK_TRY(name_calls::entries_of(*changed));
    if (entries.size() != places.size()) return fail(Code::outcome_unknown, "the reply is malformed");
    for (const auto& [name, place] : kept_entries) {
      if (may_cache(cached[name])) cached[name].afterwards = entries[place];
    }
    return {};
  };
  WICK_TRY(name_calls::send_change(client, cached, send_as, addressee.port));
  return entries;
}

}  // namespace wick::mount

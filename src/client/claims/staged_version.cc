#include "client/claims/staged_version.h"

#include <map>

#include "client/names/name_calls.h"

namespace wick {

StagedVersion::StagedVersion(const Client& client, const Target& target)
    : client_(client), directory_(target.start), name_(target.names.at(0)) {}

Result<void> StagedVersion::save(const Upload& upload, const NameOptions& options) {
  WICK_CHECK(!claim_);
  const auto keep = [](const proto::RecallRequest&) { return Claim::answer(proto::RecallReply::KEPT); };
  claim_ = std::make_unique<Claim>(client_, Claim::Handlers{keep});
  claim_->asked_of(group_of(directory_.object));
  options_ = options;
  proto::ChangeRequest request;
  request.set_file_pass(client_.login.file_pass.wire());
  proto::NameEdit& edit = *request.add_edits();
  std::string bulk;
  const NameChange change{name_, upload, options};
  name_calls::write_edit(client_.session.loop(), change, edit, bulk);
  *edit.mutable_claim() = claim_->terms();
  edit.mutable_claim()->set_staged(true);
  edit.mutable_claim()->set_number(1);
  TouchedName touched[] = {{directory_, name_}};
  name_calls::ask_for_news(client_, touched);
  return name_calls::send_change(client_, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    auto changed = WICK_TRY(name_calls::send_renewing_uploads(
        client_, directory_, {&change, 1}, request, {.deadline = client_.deadline(), .bulk = upload.bulk}));
    const std::vector<Entry> entries = WICK_TRY(name_calls::entries_of(changed));
    if (entries.empty()) return fail(Code::outcome_unknown, "the reply is malformed");
    name_calls::take_news(changed, touched);
    saved_ = entries.front();
    return {};
  });
}

Result<std::vector<Entry>> StagedVersion::publish_together(
    std::span<const std::unique_ptr<StagedVersion>> versions) {
  const Client& client = versions.front()->client_;
  proto::BatchRequest request;
  std::map<std::string, proto::BatchRequest::Part*> parts;
  std::vector<TouchedName> touched;
  for (const auto& version : versions) {
    WICK_CHECK(version->claim_ && version->saved_);
    proto::BatchRequest::Part*& part = parts[version->directory_.wire()];
    if (part == nullptr) (part = request.add_parts())->set_directory(version->directory_.wire());
    proto::NameEdit& edit = *part->mutable_changes()->add_edits();
    std::string unused;
    name_calls::write_edit(client.session.loop(),
                           {version->name_, NameChange::SetAttributes{}, version->options_}, edit, unused);
    edit.set_publish(version->claim_->id());
    touched.push_back({version->directory_, version->name_});
  }
  WICK_TRY(name_calls::send_change(client, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    WICK_TRY(proto::DirectoryStub(client.session.kernel())
                 .batch(versions.front()->directory_, request, {client.deadline()}));
    return {};
  }));
  std::vector<Entry> entries;
  for (const auto& version : versions) {
    if (version->options_.reservation != nullptr) version->options_.reservation->mark_used();
    std::exchange(version->claim_, nullptr)->ended();
    entries.push_back(*version->saved_);
  }
  return entries;
}

}  // namespace wick

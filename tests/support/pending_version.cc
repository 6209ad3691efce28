#include "support/pending_version.h"

#include "client/names/name_calls.h"
#include "protocol/claim.wick.h"
#include "protocol/safety_times.h"

namespace wick {
namespace {

constexpr Duration kFirstLook = 100ms;
constexpr Duration kLongestBetweenLooks = 2s;

}  // namespace

PendingVersion::PendingVersion(const Client& client, const Target& target, std::function<void()> on_recall)
    : client_(client),
      directory_(target.start),
      name_(target.names.at(0)),
      on_recall_(std::move(on_recall)) {}

Result<std::vector<Entry>> PendingVersion::send(const NameChange& change, proto::NameEdit edit,
                                                const Bytes& bulk, bool is_new) {
  proto::ChangeRequest request;
  request.set_file_pass(client_.login.file_pass.wire());
  const proto::NameEdit& sent = *request.add_edits() = std::move(edit);
  std::vector<TouchedName> touched = {{directory_, name_}};
  if (!sent.sequel().name().empty()) touched.push_back({directory_, sent.sequel().name()});
  name_calls::ask_for_news(client_, touched);
  std::vector<Entry> entries;
  WICK_TRY(name_calls::send_change(client_, touched, [&](const proto::ChangeOrigin& origin) -> Result<void> {
    *request.mutable_origin() = origin;
    // The locks were checked when it was saved, and the servers would name it without them.
    if (!is_new) request.mutable_origin()->clear_locks();
    if (!sent.has_publish()) {
      saved_under_ = origin.locks();
    } else if (saved_->size == 0) {  // It may have lapsed.
      request.mutable_origin()->mutable_locks()->MergeFrom(saved_under_);
    }
    auto changed = WICK_TRY(name_calls::send_renewing_uploads(
        client_, directory_, {&change, 1}, request, {.deadline = client_.deadline(), .bulk = bulk}));
    entries = WICK_TRY(name_calls::entries_of(changed));
    if (entries.size() < touched.size()) return fail(Code::outcome_unknown, "the reply is malformed");
    is_alone_ = changed.is_alone();
    name_calls::take_news(changed, touched);
    met_no_rival_ = changed.has_no_rival();
    if (!sent.has_publish()) return {};
    const bool stays = !sent.has_sequel() || sent.sequel().kind() == Sequel::Kind::HARD_LINK;
    touched[0].afterwards.emplace(stays ? std::optional(entries.back()) : std::nullopt);
    if (touched.size() > 1) touched[1].afterwards = entries[1];
    return {};
  }));
  return entries;
}

proto::RecallReply PendingVersion::recalled(const proto::RecallRequest& /*request*/) {
  safe_until_ = {};
  on_recall_();
  return Claim::answer(proto::RecallReply::KEPT);
}

Result<File> PendingVersion::save(const Upload& upload, const NameOptions& options) {
  if (!claim_) {
    claim_ =
        std::make_unique<Claim>(client_, Claim::Handlers{std::bind_front(&PendingVersion::recalled, this)});
    claim_->asked_of(group_of(directory_.object));
    safe_until_ = client_.session.loop().now() + usable_part(kClaimSilence);
  }
  proto::NameEdit edit;
  std::string bulk;
  const NameChange change{name_, upload, options};
  name_calls::write_edit(client_.session.loop(), change, edit, bulk);
  *edit.mutable_claim() = claim_->terms();
  edit.mutable_claim()->set_lapses(lapses_);
  edit.mutable_claim()->set_number(++number_);
  watch_ = nullptr;
  outlived_close_ = false;
  saved_.reset();
  saved_with_ = options;
  saved_ = WICK_TRY(send(change, std::move(edit), upload.bulk, true)).front();
  return saved_->file();
}

Result<void> PendingVersion::amend(bool lapses) {
  if (!claim_) return {};
  proto::ClaimTerms terms = claim_->terms();
  terms.set_lapses(lapses);
  terms.set_number(++number_);
  WICK_TRY(proto::ClaimsStub(client_.session.kernel()).amend({directory_.port}, terms, {client_.deadline()}));
  return {};
}

Result<void> PendingVersion::note_empty_close(std::function<bool()> is_still_open) {
  if (lapses_ || !saved_ || saved_->size > 0) return {};
  watch_ = nullptr;
  if (outlived_close_) WICK_TRY(amend(false));
  outlived_close_ = false;
  watch_ = std::make_unique<Threads>(client_.session.loop());
  watch_->spawn([this, is_still_open = std::move(is_still_open)] {
    for (Duration pause = kFirstLook;; pause = std::min(2 * pause, kLongestBetweenLooks)) {
      client_.session.loop().sleep_for(pause);
      if (!is_still_open()) continue;
      outlived_close_ = true;
      if (amend(true)) return;
    }
  });
  return {};
}

// Finds out what became of the version after its claim ended. The name may have changed since, and naming the
// version now would undo that.
Result<Entry> PendingVersion::find_fate() {
  const Target target{directory_, {name_}};
  Names names(client_);
  Result<Entry> current = names.lookup(target);
  if (current ? is_ours(*current) : current.error().code != Code::not_found) return current;
  for (const PastEntry& past : WICK_TRY(names.history(target))) {
    if (!is_ours(past.entry)) continue;
    if (past.unfinished) return fail(Code::version_conflict, "another machine changed it meanwhile");
    return past.entry;
  }
  // It was renamed, or its history has been erased, or it lapsed and a later change took its place.
  return *saved_;
}

Result<Entry> PendingVersion::publish(const NameOptions& options) {
  if (!claim_ || !saved_) return fail(Code::not_found, "no version is pending");
  const auto sent = send({name_, NameChange::SetAttributes{}, options}, naming(options), {}, false);
  Result<Entry> named = sent ? Result<Entry>(sent->front()) : fail(sent.error());
  if (!named && named.error().code == Code::not_found) named = find_fate();
  if (!named) return named;
  end_named(options);
  return named;
}

Result<std::vector<Entry>> PendingVersion::publish_with_change(const NameOptions& options,
                                                               const std::optional<Sequel>& sequel) {
  if (!claim_ || !saved_) return fail(Code::not_found, "no version is pending");
  proto::NameEdit edit = naming(options);
  if (sequel) {
    edit.mutable_sequel()->set_kind(sequel->kind);
    edit.mutable_sequel()->set_name(sequel->name);
  }
  auto entries = send({name_, NameChange::SetAttributes{}, options}, std::move(edit), {}, true);
  if (entries) end_named(options);
  return entries;
}

proto::NameEdit PendingVersion::naming(const NameOptions& options) const {
  proto::NameEdit edit;
  std::string unused;
  name_calls::write_edit(client_.session.loop(), {name_, NameChange::SetAttributes{}, options}, edit, unused);
  edit.set_publish(claim_->id());
  return edit;
}

void PendingVersion::end_named(const NameOptions& options) {
  if (options.reservation != nullptr) options.reservation->mark_used();
  claim_->ended();
  claim_ = nullptr;
}

Result<void> PendingVersion::withdraw() {
  if (claim_) WICK_TRY(claim_->release());
  claim_ = nullptr;
  return {};
}

}  // namespace wick

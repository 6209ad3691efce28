#include "servers/storage/blob_owners.h"

#include "servers/storage/records.wick.h"

namespace wick::files {
namespace {

constexpr size_t kMostRemembered = 200'000;

}  // namespace

Result<void> BlobOwners::require(const BlobId& blob, uint64_t file, std::string_view tag, Instant deadline) {
  if (!signer_.is_genuine(blob, file, tag) ||
      (context_.keys.secret().is_changed() && WICK_TRY(recorded_blob(file, deadline)) != blob))
    return fail(Code::bad_capability, "the capability is for another file");
  return {};
}

Result<BlobId> BlobOwners::recorded_blob(uint64_t file, Instant deadline) {
  if (const auto found = recorded_.find(file); found != recorded_.end()) return found->second;
  proto::FileReference request;
  request.set_file(file);
  const auto record =
      proto::LedgerStub(context_.kernel())
          .describe(context_.keys.server_pass(), request, context_.to_group(group_of(file), deadline));
  if (!record && record.error().code != Code::not_found)
    return fail(Code::unavailable, record.error().message);
  if (!record) return fail(record.error());
  const BlobId blob = record->size() == 0 ? BlobId() : WICK_TRY(Content::parse(record->content())).blob;
  if (recorded_.emplace(file, blob).second) oldest_first_.push_back(file);
  for (; oldest_first_.size() > kMostRemembered; oldest_first_.pop_front())
    recorded_.erase(oldest_first_.front());
  return blob;
}

}  // namespace wick::files

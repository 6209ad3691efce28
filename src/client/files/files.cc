// All of `Files` but drafts and reading.
#include "wick/files.h"

#include "client/files/file_cache.h"
#include "client/files/staging.h"
#include "client/leases/leases.h"
#include "client/leases/permits.h"
#include "client/locate/cluster_map.h"
#include "client/locate/locator.h"
#include "protocol/record.h"
#include "protocol/retry.h"

namespace wick {
namespace {

using files::OpenFile;

constexpr Duration kSpaceTime = 500ms;

// A file that came with its commit takes a moment to reach its holders.
Result<OpenFile> open_once_held(const Client& client, const Capability& capability) {
  Bytes carried;
  const Via via{.deadline = client.deadline(), .reply_bulk = &carried};
  proto::FileCatalogueStub catalogue(client.session.kernel());
  const auto description = WICK_TRY(repeat_until(
      {client.session.loop(), 20ms}, [&] { return catalogue.open(capability, {}, via); },
      [&](const auto& opened) { return !opened || carried.empty(); }));
  return OpenFile::from(WICK_TRY(files::file_from(description)));
}

// Each read needs a verdict on its capability. Under a lease, one call brings them all.
void prefetch_verdicts(Session& session, std::span<const Capability> capabilities) {
  const std::shared_ptr<void> expected = capabilities.size() > 1 ? session.leases().expect_use() : nullptr;
  session.permits().prefetch(capabilities);
}

}  // namespace

Result<File> Files::commit(const Upload& upload) {
  Session& session = client_.session;
  proto::UploadProof proof;
  if (!proof.ParseFromString(upload.proof)) return fail(Code::invalid, "the upload's proof is malformed");
  const Instant deadline = client_.deadline();
  const GroupId group = WICK_TRY(session.file_cache().groups.choose(session, deadline));
  const Via via{deadline, WICK_TRY(session.locator().group_port(group, deadline)), upload.bulk};
  while (true) {
    const auto created =
        proto::FileCatalogueStub(session.kernel()).create(client_.login.file_pass, proof, via);
    if (created) session.file_cache().groups.answered(group, session.loop().now());
    if (created) return files::file_from(*created);
    if (!upload.renew || !files::was_upload_lost(created.error(), session.loop().now(), deadline))
      return fail(created.error());
    *proof.mutable_receipts() = parse_record<proto::UploadProof>(WICK_TRY(upload.renew())).receipts();
  }
}

Result<File> Files::create(const Bytes& data) {
  const std::unique_ptr<Draft> writing = draft();
  WICK_TRY(writing->write(0, data.view()));
  File file = WICK_TRY(commit(WICK_TRY(writing->upload())));
  writing->saved_as(file);
  return file;
}

Result<File> Files::open(const Capability& capability) {
  return files::file_from(WICK_TRY(
      proto::FileCatalogueStub(client_.session.kernel()).open(capability, {}, {client_.deadline()})));
}

void Files::prefetch(std::span<const File> files) {
  std::vector<Capability> capabilities;
  for (const File& saved : files) {
    const auto file = OpenFile::from(saved);
    if (!file || !saved.capability.allows(kRead)) continue;
    capabilities.push_back(saved.capability);
    for (const uint64_t index : files::Extent{0, std::min(file->size, files::kBytesPrefetched)}.chunks())
      client_.session.file_cache().prefetcher.add(*file, index, client_.timeout);
  }
  Session& session = client_.session;
  if (session.locator().known()->group_ports_size() == kMostGroups)
    return prefetch_verdicts(session, capabilities);
  // Only the map says whom to ask, and a new session has none yet.
  session.file_cache().errands.spawn([&session, capabilities, deadline = client_.deadline()] {
    if (session.locator().map(deadline)) prefetch_verdicts(session, capabilities);
  });
}

std::shared_ptr<void> Files::hold(const File& file) {
  return client_.session.file_cache().holds.hold(file.capability);
}

Result<std::vector<std::string>> Files::servers(const Capability& capability) {
  const OpenFile file = WICK_TRY(open_once_held(client_, capability));
  std::vector<std::string> names;
  if (file.size == 0) return names;
  for (const ServerId place : file.content.places) {
    if (!WICK_TRY(client_.session.file_cache().holders.find(place, client_.deadline()))) continue;
    names.push_back(find_server(*WICK_TRY(client_.session.locator().map(client_.deadline())), place)->name());
  }
  std::ranges::sort(names);
  return names;
}

Result<Files::Space> Files::space() {
  Loop& loop = client_.session.loop();
  const auto servers = WICK_TRY(client_.session.file_cache().holders.shuffled(client_.deadline()));
  const Instant deadline = std::min(client_.deadline(), loop.now() + kSpaceTime);
  Space sum;
  uint64_t most_free = 0;
  uint64_t answers = 0;
  Error failure{Code::unavailable, "no server holds files"};
  WICK_TRY(parallel_for(loop, servers.size(), servers.size(), [&](size_t index) -> Result<void> {
    const auto space = proto::StorageStub(client_.session.kernel())
                           .space(client_.login.file_pass, {}, {deadline, servers[index].port});
    if (space) {
      ++answers;
      sum.total += space->total();
      sum.free += space->free();
      most_free = std::max(most_free, space->free());
    } else {
      failure = space.error();
    }
    return {};
  }));
  if (sum.total == 0) return fail(failure);
  // A file gets a third copy soon after it is saved, if there is a third server.
  const uint64_t copies = std::clamp<uint64_t>(answers, files::kCopies, files::kCopies + 1);
  // Every file needs two servers, so room on the emptiest one counts only as far as the others can match it.
  return Space{sum.total / copies, std::min(sum.free / copies, sum.free - most_free)};
}

}  // namespace wick

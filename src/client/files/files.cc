// Reading and committing files. Each read has its capability checked once, after it began: by the holder
// that sends its first chunk or, if the cache has that already, through the node's permits.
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

using files::kChunkSize;
using files::OpenFile;

// In chunks. The first window covers a typical scene file, and it widens as the reader keeps going.
constexpr uint64_t kFirstWindow = 16;
constexpr uint64_t kWidestWindow = 64;
constexpr Duration kSpaceTime = 500ms;

uint64_t end_of(const File& file, uint64_t offset, uint64_t size) {
  return offset >= file.size ? offset : offset + std::min(size, file.size - offset);
}

// Starts on the chunks that follow this one.
void read_ahead(const Client& client, const OpenFile& file, uint64_t index, uint64_t end_offset) {
  const uint64_t window = std::min(kWidestWindow, kFirstWindow + 4 * index);
  const uint64_t end = std::min(files::TreeShape(end_offset).count(0), index + 1 + window);
  while (++index < end) client.session.file_cache().fetcher.get_soon(file, {0, index}, client.timeout);
}

// The caller must ask for the range's first chunk before it blocks.
Result<OpenFile> open_range(const Client& client, const File& saved, uint64_t offset, uint64_t end) {
  const auto check = [&] {
    return client.session.permits().check(saved.capability, ObjectKind::file, kRead, client.deadline());
  };
  // An entry that lacks the read right has no description either, so this check comes first and gives the
  // better error.
  if (!saved.capability.allows(kRead)) WICK_TRY(check());
  OpenFile file = WICK_TRY(OpenFile::from(saved));
  if (offset == end || client.session.file_cache().chunks.has_or_expects(file.key({0, offset / kChunkSize})))
    WICK_TRY(check());
  return file;
}

// From `offset` to `end`, or to the end of that chunk.
Result<Bytes> get_part(const Client& client, const OpenFile& file, uint64_t offset, uint64_t end) {
  files::Fetcher& fetcher = client.session.file_cache().fetcher;
  return WICK_TRY(fetcher.get(file, {0, offset / kChunkSize}, client.timeout, client.finish_by))
      .slice(offset % kChunkSize, end - offset);
}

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

Result<Bytes> Files::read(const File& saved, uint64_t offset, size_t size) {
  const uint64_t end = end_of(saved, offset, size);
  const OpenFile file = WICK_TRY(open_range(client_, saved, offset, end));
  if (offset == end) return Bytes();
  FileCache& cache = client_.session.file_cache();
  const uint64_t first = offset / kChunkSize;
  const uint64_t last = (end - 1) / kChunkSize;
  if (cache.prefetcher.note_miss(file, first)) {
    for (uint64_t each = 0; each < file.shape().count(0); ++each)
      cache.prefetcher.add(file, each, client_.timeout);
  }
  const bool sequential =
      first < last ||
      (offset % kChunkSize == 0 && (first == 0 || cache.chunks.has_or_expects(file.key({0, first - 1}))));
  const auto part_in = [&](uint64_t index) {
    if (sequential && index == last) read_ahead(client_, file, last, file.size);
    return get_part(client_, file, std::max(offset, index * kChunkSize), end);
  };
  if (first == last) return part_in(first);

  // The parts go straight to their places, so even a small cache is no limit on how many are on their way.
  const auto whole = std::make_shared_for_overwrite<char[]>(end - offset);
  WICK_TRY(parallel_for(
      client_.session.loop(), last - first + 1, kWidestWindow, [&](size_t count) -> Result<void> {
        const Bytes part = WICK_TRY(part_in(first + count));
        std::ranges::copy(part.view(),
                          whole.get() + (std::max(offset, (first + count) * kChunkSize) - offset));
        return {};
      }));
  return Bytes(whole, {whole.get(), end - offset});
}

Result<void> Files::stream(const File& saved, uint64_t offset, uint64_t size,
                           const std::function<Result<void>(const Bytes&)>& sink) {
  const uint64_t end = end_of(saved, offset, size);
  const OpenFile file = WICK_TRY(open_range(client_, saved, offset, end));
  while (offset < end) {
    read_ahead(client_, file, offset / kChunkSize, end);
    const Bytes part = WICK_TRY(get_part(client_, file, offset, end));
    offset += part.size();
    WICK_TRY(sink(part));
  }
  return {};
}

void Files::prefetch(std::span<const File> files) {
  std::vector<Capability> capabilities;
  for (const File& saved : files) {
    const auto file = OpenFile::from(saved);
    if (!file || !saved.capability.allows(kRead)) continue;
    capabilities.push_back(saved.capability);
    for (uint64_t index = 0; index < std::min(file->shape().count(0), kFirstWindow); ++index)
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
  Error failure{Code::unavailable, "no server holds files"};
  WICK_TRY(parallel_for(loop, servers.size(), servers.size(), [&](size_t index) -> Result<void> {
    const auto space = proto::StorageStub(client_.session.kernel())
                           .space(client_.login.file_pass, {}, {deadline, servers[index].port});
    if (space) {
      sum.total += space->total();
      sum.free += space->free();
      most_free = std::max(most_free, space->free());
    } else {
      failure = space.error();
    }
    return {};
  }));
  if (sum.total == 0) return fail(failure);
  // Every file needs two servers, so room on the emptiest one counts only as far as the others can match it.
  return Space{sum.total / files::kCopies, std::min(sum.free / files::kCopies, sum.free - most_free)};
}

}  // namespace wick

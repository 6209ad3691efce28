// Reading and committing files. Each read has its capability checked once, after it began: by the holder
// that sends its first chunk or, if the cache has that already, through the node's permits.
#include "wick/files.h"

#include "client/cluster_map.h"
#include "client/file_cache.h"
#include "client/leases.h"
#include "client/locator.h"
#include "client/permits.h"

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

void read_ahead(const Client& client, const OpenFile& file, uint64_t first, uint64_t end, uint64_t window) {
  for (uint64_t index = first; index < std::min(end, first + window); ++index) {
    client.session.file_cache().fetcher.get_soon(file, {0, index}, client.timeout);
  }
}

// With `beyond`, a reader that looks sequential is also read ahead past the end of the range.
Result<void> read_range(const Client& client, const File& saved, uint64_t offset, uint64_t end, bool beyond,
                        const std::function<Result<void>(const Bytes&)>& sink) {
  FileCache& cache = client.session.file_cache();
  // An entry without the right has no description either, so this comes first.
  if (!saved.capability.allows(kRead))
    return client.session.permits().check(saved.capability, ObjectKind::file, kRead, client.deadline());
  const OpenFile file = WICK_TRY(OpenFile::from(saved));
  if (offset == end || cache.chunks.has_or_expects(file.key({0, offset / kChunkSize}))) {
    WICK_TRY(client.session.permits().check(file.capability, ObjectKind::file, kRead, client.deadline()));
  }
  while (offset < end) {
    const uint64_t index = offset / kChunkSize;
    const bool sequential = beyond && offset % kChunkSize == 0 &&
                            (index == 0 || cache.chunks.has_or_expects(file.key({0, index - 1})));
    read_ahead(client, file, index + 1, files::TreeShape(sequential ? file.size : end).count(0),
               std::min(kWidestWindow, kFirstWindow + 4 * index));
    const Bytes part =
        WICK_TRY(cache.fetcher.get(file, {0, index}, client.deadline() - client.session.loop().now()))
            .slice(offset % kChunkSize, end - offset);
    offset += part.size();
    WICK_TRY(sink(part));
  }
  return {};
}

// A file that came with its commit takes a moment to reach its holders.
Result<OpenFile> open_once_held(const Client& client, const Capability& capability) {
  Bytes carried;
  const Via via{.deadline = client.deadline(), .reply_bulk = &carried};
  while (true) {
    const auto description =
        WICK_TRY(proto::FileCatalogueStub(client.session.kernel()).open(capability, {}, via));
    if (carried.empty()) return OpenFile::from(WICK_TRY(files::file_from(description)));
    client.session.loop().sleep_for(20ms);
  }
}

}  // namespace

Result<File> Files::commit(const Upload& upload) {
  Session& session = client_.session;
  proto::UploadProof proof;
  if (!proof.ParseFromString(upload.proof)) return fail(Code::invalid, "the upload's proof is malformed");
  const Instant deadline = client_.deadline();
  const auto group = static_cast<GroupId>(kFirstNameGroup + session.loop().random_below(kNameGroups));
  const Via via{deadline, WICK_TRY(session.locator().group_port(group, deadline)), upload.bulk};
  return files::file_from(
      WICK_TRY(proto::FileCatalogueStub(session.kernel()).create(client_.login.file_pass, proof, via)));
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

Result<Bytes> Files::read(const File& file, uint64_t offset, size_t size) {
  const uint64_t end = end_of(file, offset, size);
  Bytes whole;
  std::string parts;
  WICK_TRY(read_range(client_, file, offset, end, true, [&](const Bytes& part) -> Result<void> {
    if (part.size() == end - offset) {
      whole = part;
    } else {
      parts.reserve(end - offset);
      parts += part.view();
    }
    return {};
  }));
  return parts.empty() ? whole : Bytes(std::move(parts));
}

Result<void> Files::stream(const File& file, uint64_t offset, uint64_t size,
                           const std::function<Result<void>(const Bytes&)>& sink) {
  return read_range(client_, file, offset, end_of(file, offset, size), false, sink);
}

void Files::prefetch(std::span<const File> files) {
  std::vector<OpenFile> small;
  std::vector<Capability> capabilities;
  for (const File& saved : files) {
    const auto file = OpenFile::from(saved);
    if (!file || !saved.capability.allows(kRead)) continue;
    capabilities.push_back(saved.capability);
    if (saved.size > kChunkSize) {
      read_ahead(client_, *file, 0, file->shape().count(0), kFirstWindow);
    } else if (saved.size > 0) {
      small.push_back(*file);
    }
  }
  client_.session.file_cache().fetcher.get_small_soon(small, client_.timeout);
  // Each of these reads will need a verdict, and only a lease lets one call bring them all.
  const std::shared_ptr<void> expected =
      capabilities.size() > 1 ? client_.session.leases().expect_use() : nullptr;
  client_.session.permits().prefetch(capabilities);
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
  // Room on one server is of no use without as much on the others.
  return Space{sum.total / files::kCopies, std::min(sum.free / files::kCopies, sum.free - most_free)};
}

}  // namespace wick

#include "file/file_testing.h"

#include "client/files/file_cache.h"
#include "client/locate/locator.h"
#include "platform/random.h"
#include "protocol/scrub.wick.h"

namespace wick::test {
namespace {

Result<void> compare_copy(Client& client, const files::OpenFile& file, ServerId server, const Bytes& data) {
  const auto holder = WICK_TRY(client.session.file_cache().holders.find(server, client.deadline()));
  if (!holder) return fail(Code::unavailable, "it has gone");
  const auto read = [&](files::Position position, const files::Hash& hash) -> Result<Bytes> {
    proto::ReadRequest request;
    *request.add_chunks() = file.request_for(hash);
    Bytes bytes;
    WICK_TRY(proto::StorageStub(client.session.kernel())
                 .read({holder->port}, request, {.deadline = client.deadline(), .reply_bulk = &bytes}));
    if (files::sha256(bytes.view()) != hash) return fail(Code::corrupt, "a chunk is missing or wrong");
    if (position.level == 0 && bytes.view() != data.slice(position.index * kChunk, kChunk).view())
      return fail(Code::corrupt, "a chunk is not what was saved");
    return bytes;
  };
  const files::Position root = file.shape().root();
  return files::visit_below(client.session.loop(), root, WICK_TRY(read(root, file.content.root)), 1, read);
}

}  // namespace

std::string random_bytes(uint64_t seed, size_t size) {
  std::string data(size, '\0');
  Random(seed).fill({reinterpret_cast<uint8_t*>(data.data()), size});
  return data;
}

Saved save(const Client& client, uint64_t seed, size_t size) {
  std::string data = random_bytes(seed, size);
  return {must(Files(client).create(Bytes(data))), data};
}

Saved edit(const Client& client, Saved base, uint64_t offset, std::string_view text) {
  const auto draft = Files(client).draft(&base.file);
  must(draft->write(offset, text));
  base.data.replace(offset, text.size(), text);
  base.file = must(Files(client).commit(must(draft->upload())));
  draft->saved_as(base.file);
  return base;
}

std::vector<Saved> save_mixture(const Client& client, size_t count) {
  std::vector<Saved> files;
  files.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    files.push_back(save(client, index, index % 8 == 0 ? 2 * kChunk + index : 3000 + 100 * index));
  }
  return files;
}

Fresh::Fresh(SimCluster& cluster, Loop& loop, const SessionOptions& options)
    : session_(must(Session::open(loop, cluster.address(), options))), client_{*session_, cluster.login()} {
  session_->locator().present(cluster.login().file_pass);
}

testing::AssertionResult reads_as(const Client& client, const File& file, const std::string& data) {
  const Result<Bytes> read = Files(client).read(file, 0, SIZE_MAX);
  if (!read) return succeeded(read);
  return testing::AssertionResult(read->view() == data) << "the bytes differ";
}

std::vector<std::string> holders_of(SimCluster& cluster, const File& file) {
  return must(Files(cluster.client()).servers(file.capability));
}

testing::AssertionResult has_two_good_copies(SimCluster& cluster, const Saved& saved) {
  if (const auto held = Files(cluster.client()).servers(saved.file.capability); !held) return succeeded(held);
  const Result<File> now = Files(cluster.client()).open(saved.file.capability);
  if (!now || now->size == 0) return succeeded(now);
  const files::OpenFile file = must(files::OpenFile::from(*now));
  if (std::set(file.content.places.begin(), file.content.places.end()).size() < file.content.places.size())
    return testing::AssertionFailure() << "one place twice";
  for (const ServerId server : file.content.places) {
    const Result<void> copy = compare_copy(cluster.client(), file, server, Bytes(saved.data));
    if (!copy || file.size != saved.data.size()) {
      return testing::AssertionFailure()
             << "server " << server << ", " << file.size << " bytes: " << outcome_text(copy);
    }
  }
  return testing::AssertionSuccess();
}

void expect_two_good_copies(SimCluster& cluster, const std::vector<Saved>& files) {
  for (const Saved& saved : files) EXPECT_TRUE(has_two_good_copies(cluster, saved));
}

ShortFiles short_or_unchecked(FileServer& server) {
  ShortFiles found = server.files_short_of_copies();
  if (found.is_checking) found.count = std::max<uint64_t>(found.count, 1);
  return found;
}

uint64_t short_of_copies(SimCluster& cluster) {
  uint64_t count = 0;
  for (const std::string& name : cluster.names(Role::server)) {
    cluster.on(name, [&](Client&) { count += short_or_unchecked(cluster.server(name)->files()).count; });
  }
  return count;
}

uint64_t short_of_third_copy(SimCluster& cluster) {
  uint64_t count = 0;
  for (const std::string& name : cluster.names(Role::server)) {
    cluster.on(name, [&](Client&) {
      const ShortFiles found = short_or_unchecked(cluster.server(name)->files());
      count += found.count + found.with_two;
    });
  }
  return count;
}

bool becomes(SimCluster& cluster, const std::function<bool()>& holds, Duration patience) {
  const Instant deadline = cluster.loop().now() + patience;
  while (!holds()) {
    if (cluster.loop().now() > deadline) return false;
    cluster.loop().sleep_for(1s);
  }
  return true;
}

bool becomes_whole(SimCluster& cluster) {
  return cluster.wait_until_serving() && becomes(cluster, [&] { return short_of_copies(cluster) == 0; });
}

bool gets_third_copies(SimCluster& cluster) {
  return cluster.wait_until_serving() && becomes(cluster, [&] { return short_of_third_copy(cluster) == 0; });
}

bool scrub(SimCluster& cluster) {
  proto::ScrubRequest request;
  request.set_id(cluster.loop().random_below(UINT64_MAX));
  bool is_sound = true;
  for (const std::string& name : cluster.names(Role::server)) {
    const Port port = must(Port::from_wire(cluster.config(name).server_record().port()));
    Result<proto::ScrubState> state;
    const auto has_ended = [&] {
      state = proto::ScrubberStub(cluster.client().session.kernel())
                  .scrub(cluster.keys().server_pass(), request, {cluster.client().deadline(), port});
      return state && state->done() && state->mending() == 0;
    };
    is_sound &= cluster.eventually(has_ended, 3min) && state->unmendable() == 0;
  }
  return is_sound;
}

void destroy(SimCluster& cluster, const Saved& saved) {
  must(object::destroy(cluster.client().session.kernel(), saved.file.capability, kNever));
}

uint64_t volume_bytes(SimCluster& cluster, const std::string& server) {
  uint64_t stored = 0;
  cluster.on(server, [&](Client&) {
    Disk& disk = cluster.machine(server).disk();
    for (const std::string& name : must(disk.list("volumes")))
      if (name != "OWNER") stored += must(disk.open_file("volumes/" + name))->size();
  });
  return stored;
}

uint64_t volume_bytes(SimCluster& cluster) {
  uint64_t stored = 0;
  for (const std::string& name : cluster.names(Role::server)) stored += volume_bytes(cluster, name);
  return stored;
}

}  // namespace wick::test

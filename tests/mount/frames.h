// Frames on simulated processors, which read tiles as a job's mount would have them read.
#pragma once

#include <random>

#include "client/files/file_cache.h"
#include "mount/prefetch/live_profile.h"
#include "support/sim_cluster.h"

namespace wick::test {

struct Texture {
  File file;
  std::string data;
};

inline Texture save_texture(const Client& client, uint64_t seed, size_t size) {
  std::string data(size, '\0');
  std::ranges::generate(data,
                        [dice = std::minstd_rand(seed)]() mutable { return static_cast<char>(dice()); });
  return {must(Files(client).create(Bytes(data))), std::move(data)};
}

// For use within `SimCluster::on`.
class Frame {
 public:
  Frame(SimCluster& cluster, const Client& client, const std::string& shot, uint32_t number = 0)
      : client_(client),
        profiles_(client.session, cluster.config("p0").pool_pass),
        live_(client_, profiles_, shot, big_endian(number)) {}

  // Returns whether it had to wait.
  Result<bool> read(const Texture& texture, files::Extent tile) {
    const File& file = texture.file;
    std::shared_ptr<mount::ChunkSet>& read = read_[file.capability.object];
    if (!read) live_.opened(file, read = std::make_shared<mount::ChunkSet>());
    const bool waits = client_.session.file_cache().fetcher.lacks(must(files::OpenFile::from(file)), tile);
    read->add(tile);
    live_.note_read(file.capability.object, tile);
    EXPECT_TRUE(WICK_TRY(Files(client_).read(file, tile.begin, tile.size())).view() ==
                std::string_view(texture.data).substr(tile.begin, tile.size()));
    return waits;
  }

 private:
  Client client_;
  mount::ProfileStore profiles_;
  std::map<uint64_t, std::shared_ptr<mount::ChunkSet>> read_;
  mount::LiveProfile live_;
};

}  // namespace wick::test

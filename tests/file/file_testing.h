// What the tests of files share: data, cold readers, and a direct look at each server's copy.
#pragma once

#include <string>
#include <vector>

#include "client/files/open_file.h"
#include "support/sim_cluster.h"
#include "wick/files.h"

namespace wick::test {

inline constexpr size_t kChunk = files::kChunkSize;

std::string random_bytes(uint64_t seed, size_t size);

struct Saved {
  File file;
  std::string data;
};
Saved save(const Client& client, uint64_t seed, size_t size);
Saved edit(const Client& client, Saved base, uint64_t offset, std::string_view text);
// Mostly small, and every eighth of several chunks.
std::vector<Saved> save_mixture(const Client& client, size_t count);

// A client with a session, and so a cache, of its own.
class Fresh {
 public:
  Fresh(SimCluster& cluster, Loop& loop, const SessionOptions& options = {});
  explicit Fresh(SimCluster& cluster, const SessionOptions& options = {})
      : Fresh(cluster, cluster.loop(), options) {}

  Client& client() { return client_; }
  Files files() { return Files(client_); }

 private:
  std::unique_ptr<Session> session_;
  Client client_;
};

testing::AssertionResult reads_as(const Client& client, const File& file, const std::string& data);
std::vector<std::string> holders_of(SimCluster& cluster, const File& file);
// Whether all the servers that the catalogue names, two at least, now give every byte, each asked by itself.
testing::AssertionResult has_two_good_copies(SimCluster& cluster, const Saved& saved);
void expect_two_good_copies(SimCluster& cluster, const std::vector<Saved>& files);

// The count is at least 1 until the server has checked its copies.
ShortFiles short_or_unchecked(FileServer& server);
// The same, summed over the servers that run.
uint64_t short_of_copies(SimCluster& cluster);
uint64_t short_of_third_copy(SimCluster& cluster);
// Looks once a second.
bool becomes(SimCluster& cluster, const std::function<bool()>& holds, Duration patience = 3min);
bool becomes_whole(SimCluster& cluster);
bool gets_third_copies(SimCluster& cluster);
// As `wick server scrub`. False if some copy could not be mended.
bool scrub(SimCluster& cluster);
void destroy(SimCluster& cluster, const Saved& saved);
uint64_t volume_bytes(SimCluster& cluster, const std::string& server);
uint64_t volume_bytes(SimCluster& cluster);

}  // namespace wick::test

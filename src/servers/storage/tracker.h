// Who is asking this server for each chunk of a large file. While a crowd is reading the file, the first few
// get the bytes, and each later one is sent to earlier ones, so the askers of a chunk form a tree with no
// cycle in it. At other times a referral would only add round trips, so everyone gets the bytes.
#pragma once

#include <map>
#include <vector>

#include "client/files/content.h"

namespace wick::files {

class Tracker {
 public:
  struct Peer {
    Port port;
    Address address;
  };
  struct Advice {
    std::vector<Peer> peers;   // To try, best first. If there are none, the asker is sent the bytes.
    bool has_company = false;  // Later askers may be sent to this one.
  };

  explicit Tracker(Loop& loop) : loop_(loop) {}

  // Records the asker. Its call began at `called`, and may since have waited for a verdict together with
  // others.
  Advice refer(const BlobId& blob, const Hash& chunk, const Peer& peer, Instant called);

 private:
  struct Asker {
    Peer peer;
    Instant asked;
    bool keeps_chunk = false;
    uint32_t children = 0;
  };
  struct Reader {
    Port port;
    Instant arrived;
    Instant asked;
  };
  struct Readers {
    std::vector<Reader> latest;  // A few that are reading now, with the latest to ask last.
    Instant company_until{};
    Instant crowded_until{};

    void add(const Port& port, Instant called, Instant now);
  };
  struct Period {
    std::map<BlobId, Readers> readers;
    std::map<std::pair<BlobId, Hash>, std::vector<Asker>> askers;  // Earliest first.
  };

  static std::vector<Peer> choose_parents(std::span<Asker> earlier, const Port& port);

  Loop& loop_;
  // Whatever goes unused for a whole period is forgotten.
  Period recent_;
  Period older_;
  size_t recent_cost_ = 0;
  Instant period_began_{};
};

}  // namespace wick::files

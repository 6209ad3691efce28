// Reads parts of chunks by the kernel's path for ranges, with the keys that holders' and peers' replies have
// brought. Whatever cannot be read so is left to an ordinary call, which finds the server, says what is
// wrong, and brings new keys.
#pragma once

#include "client/files/byte_ration.h"
#include "client/files/couriers.h"
#include "client/files/open_file.h"
#include "client/files/peer_maps.h"
#include "client/files/range_subject.h"
#include "platform/recent_map.h"

namespace wick::files {

class PartRanges {
 public:
  struct Read {
    const OpenFile& file;
    uint64_t chunk = 0;
    Leaves leaves = 0;  // With no gap.
    bool wants_proof = false;
    bool is_awaited = true;
    Instant deadline;
    Instant stretch_until = Instant::min();
    bool keeps_ticket = false;  // After a refusal. A mate's news bring a new one anyway.
  };
  // None of it has been verified.
  struct Answer {
    Bytes bytes;
    Bytes leaf_digest;
    Bytes leaf_hashes;
    Bytes own_hashes;  // Those of the bytes' leaves, if a courier has computed them.
  };

  PartRanges(Kernel& kernel, Couriers& couriers)
      : loop_(kernel.loop()), ranges_(kernel::Ranges::of(kernel)), couriers_(couriers) {}

  // Keys are used only for exactly the capability and the description that they were given for.
  std::optional<RangeKeys> keys_at(ServerId holder, const OpenFile& file);
  void keep_keys(ServerId holder, const OpenFile& file, std::string_view keys);
  void keep_ticket(const Port& peer, std::string_view ticket);
  // Whether a call to the peer has been answered, even if it gave no ticket, as one of an earlier release
  // does.
  bool has_met(const Port& peer) { return tickets_.find(peer) != nullptr; }

  kernel::LinkQueue queue_at(const Port& port) {
    return ranges_ == nullptr ? kernel::LinkQueue() : ranges_->queue_at(port);
  }

  // Both fail as `Ranges::read_range` does, and as `unavailable` without keys.
  Result<Answer> from_holder(ServerId holder, const Port& port, const Read& read);
  Result<Answer> from_peer(const Peer& peer, std::string_view name, const Read& read);

 private:
  struct Given {
    uint64_t size = 0;
    Hash root{};
    BlobId blob{};
    Tag tag{};
    Capability capability;
    std::optional<RangeKeys> keys;
  };
  struct Place {
    ServerId holder;
    uint64_t object;
    Rights rights;
    GrantId grant;

    bool operator==(const Place&) const = default;
  };
  struct PlaceHasher {
    size_t operator()(const Place& place) const { return place.object * 0x9e3779b97f4a7c15 + place.holder; }
  };

  static Place place_of(ServerId holder, const OpenFile& file) {
    return {holder, file.capability.object, file.capability.rights, file.capability.grant};
  }
  Result<Answer> read(const Port& port, std::optional<Address> address, const RangeKeys& keys,
                      const Read& read);

  Loop& loop_;
  kernel::Ranges* ranges_;
  Couriers& couriers_;
  // A courier costs each part two more wakings, so the node's own loop takes the first 200 MB/s.
  ByteRation own_share_{5ns, 20ms};
  RecentMap<Place, Given, PlaceHasher> given_{1 << 16};
  RecentMap<Port, std::optional<RangeKey>> tickets_{1 << 13};
};

}  // namespace wick::files

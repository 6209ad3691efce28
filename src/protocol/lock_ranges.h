// Which of a file's bytes one party has locked, and how.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "protocol/claim.pb.h"
#include "protocol/cluster.h"

namespace wick {

// In a `LockReply` or a `RecallReply`.
inline constexpr int kMostWaitsAhead = 256;

// In order of strength.
enum class LockMode : uint8_t { none, shared, exclusive };

struct LockRange {
  static constexpr uint64_t kEnd = UINT64_MAX;

  static LockRange from_wire(const proto::LockRange& wire) {
    return {wire.start(), wire.end(), wire.exclusive() ? LockMode::exclusive : LockMode::shared};
  }
  proto::LockRange wire() const;
  bool conflicts_with(const LockRange& other) const;

  uint64_t start = 0;
  uint64_t end = kEnd;  // The first byte that is not included.
  LockMode mode = LockMode::none;
};

class LockRanges {
 public:
  using Wire = google::protobuf::RepeatedPtrField<proto::LockRange>;
  // For one file on one mount.
  static constexpr size_t kMost = 4096;

  LockRanges() = default;
  explicit LockRanges(const LockRange& range) { set(range); }
  static LockRanges from_wire(const Wire& wire);
  Wire wire() const;

  bool operator==(const LockRanges&) const = default;
  bool empty() const { return modes_.empty(); }
  // Counts the places at which the mode changes.
  size_t size() const { return modes_.size(); }

  void set(const LockRange& range);
  // Each byte gets the stronger of its two modes, or the weaker.
  void add(const LockRanges& other);
  void limit_to(const LockRanges& other);

  bool covers(const LockRange& range) const;
  // The first of these that another party's `wanted` would conflict with.
  std::optional<LockRange> obstacle_to(const LockRange& wanted) const;

 private:
  LockMode mode_at(uint64_t offset) const;
  template <typename Choose>
  void combine(const LockRanges& other, Choose choose);

  // Each mode lasts until the next offset, and differs from the one before. Before the first there is none.
  std::map<uint64_t, LockMode> modes_;
};

// A lock stays in one group wherever its file is moved, and however many groups are added.
constexpr GroupId lock_group(uint64_t serial) { return kFirstNameGroup + serial % kFoundedNameGroups; }

}  // namespace wick

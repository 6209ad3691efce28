// The parts of large files that a profile expects a job to read, in order, and how far ahead of the job they
// may be fetched. Only the job's reads of those parts move the plan on. So a wrong profile wastes little, and
// a right one does not push its own first guesses out of the cache.
//
// A node that has run the shot before has its popular tiles already, and what it lacks is mostly what no
// frame will read again. So tiles are fetched only while those that had to be fetched are read.
#pragma once

#include <map>
#include <vector>

#include "client/files/extent.h"

namespace wick::mount {

class PartPlan {
 public:
  // So much is fetched on trust.
  static constexpr int64_t kFirstCredit = 4 << 20;

  struct Part {
    uint32_t turn = 0;
    uint64_t object = 0;
    uint64_t chunk = 0;
    files::Leaves unread = 0;
    bool is_picked_out = false;  // It is less than all of its chunk.
    files::Leaves fetched = 0;
    uint64_t bytes_before = 0;  // In the whole plan.
  };

  explicit PartPlan(std::vector<Part> parts);

  const std::vector<Part>& parts() const { return parts_; }
  // Whether the part is less than `lead` bytes ahead of the job.
  bool is_due(const Part& part, uint64_t lead) const;
  // Whether the parts that were fetched before have paid for this one.
  bool affords(const Part& part, int64_t withheld = 0) const {
    return !part.is_picked_out || credit_ > withheld;
  }
  bool is_passed(const Part& part) const { return part.bytes_before < position_; }
  void note_fetch(const Part& part, files::Leaves leaves);
  // True if any of it was in the plan.
  bool note_read(uint64_t object, files::Extent read);

 private:
  std::vector<Part> parts_;
  std::map<std::pair<uint64_t, uint64_t>, size_t> places_;  // By object and chunk.
  uint64_t bytes_read_ = 0;
  uint64_t furthest_read_ = 0;
  uint64_t position_ = 0;  // The job's, as far as its hits show it.
  int64_t credit_ = kFirstCredit;
};

}  // namespace wick::mount

// A view that notes the claims which hide what its reader has observed. So every read of names meets the
// claims in one place.
#pragma once

#include <set>
#include <vector>

#include "servers/directory/claims/claim_table.h"

namespace wick::directory {

// What one call knows while it reads, recalls, and reads again.
struct Asker {
  uint64_t claimant = 0;

  bool wants_only_time = false;
  bool wants_only_names =
      false;  // What it reads of a whole directory is for a mirror, which knows of claims.
  // A claim that is granted after this log index hides only changes that overlap the call.
  std::optional<uint64_t> began = std::nullopt;
  std::set<uint64_t> met = {};
  std::vector<uint64_t> to_recall = {};
  bool ended_at_whole_object = false;  // The read ended at a whole object, and not at one of its names.
};

class ClaimWatch final : public View {
 public:
  ClaimWatch(View& view, const ClaimTable& claims, Asker& asker)
      : view_(view), claims_(claims), asker_(asker) {
    if (!asker.began) asker.began = view.index();
  }

  std::optional<std::string> get(std::string_view key) override { return view_.get(key); }
  void scan(std::string_view begin, std::string_view end, const StoreReader::Visitor& visit) override {
    view_.scan(begin, end, visit);
  }
  uint64_t index() const override { return view_.index(); }
  Duration time() const override { return view_.time(); }

  void forbid_reuse() override { view_.forbid_reuse(); }

  void observe(const Topic& topic) override {
    view_.observe(topic);
    asker_.ended_at_whole_object = topic.name.empty();
    if (asker_.wants_only_names && topic.name.empty()) return forbid_reuse();
    for (const stored::Claim* claim : claims_.in_directory(topic.object, topic.name)) {
      if (asker_.wants_only_time && (sets_time_when_granted(*claim) || is_guard(*claim))) continue;
      if (!forbids_caching(*claim)) continue;
      // The claim's holder may change the name at any time, without the group.
      forbid_reuse();
      if (!hides_names(*claim)) continue;
      if (claim->claimant() != asker_.claimant && claim->first_ticket() <= *asker_.began &&
          asker_.met.insert(claim->id()).second) {
        asker_.to_recall.push_back(claim->id());
      }
    }
  }

 private:
  View& view_;
  const ClaimTable& claims_;
  Asker& asker_;
};

}  // namespace wick::directory

// Moves copies, for the files of a group that this server leads: off servers that are lost or retiring, apart
// when two are on one machine, and from full servers to empty ones.
//
// The new holder fetches the bytes and gives a receipt, one commit swaps the two, and the old holder's audit
// then erases its copy. Files that are down to one copy go first. A departing server's copy is dropped only
// if it is one of three, and fits nowhere.
#pragma once

#include "servers/catalogue/placement.h"

namespace wick::files {

class Placer {
 public:
  Placer(ServerContext& context, Group& group, UsageSurvey& survey)
      : context_(context), loop_(context.loop()), group_(group), survey_(survey) {}

  // Runs for as long as this server leads the group.
  void run();
  // As `Ledger.Relieve`. It is not for a placer that runs.
  Result<proto::Surplus> relieve(const proto::Surplus& surplus);

 private:
  // Which of a file's places to give up; 0 for none.
  using Judge = std::function<ServerId(const Places&, uint64_t size)>;

  // Evening out uses only the room that third copies may, or it would make those give way. A copy of three
  // whose disk is leaving is dropped if it fits nowhere.
  enum class Motive : uint8_t { evenness, safety, disk_leaves };

  Result<proto::HolderTotals> look();
  Result<bool> round();
  uint64_t count_near_loss(const proto::HolderTotals& totals);
  Result<size_t> sweep(const Judge& judge, uint64_t near_loss);
  Result<size_t> even_out();
  Result<size_t> move_page(ServerId server, std::string& cursor, const Judge& judge);
  std::vector<uint64_t> move_all(std::span<const uint64_t> files, const Judge& judge, Motive motive);
  Result<proto::CopyMove> prepare_move(uint64_t file, const Judge& judge, Motive motive);

  ServerContext& context_;
  Loop& loop_;
  Group& group_;
  UsageSurvey& survey_;
  std::optional<Placement> placement_;
  Instant looked_at_;
  bool evening_ = false;
};

}  // namespace wick::files

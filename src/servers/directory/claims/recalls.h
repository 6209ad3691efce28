// The leader's side of a recall. A holder that answers keeps or releases its claim as it likes. One that
// stays silent loses it by a commit, along with its other claims in this group that hide names.
#pragma once

#include <map>
#include <set>
#include <span>

#include "protocol/claim.pb.h"
#include "servers/directory/claims/claim_table.h"
#include "wick/threads.h"

namespace wick::directory {

class NameGroup;

class Recalls {
 public:
  enum class Reason : uint8_t { wanted, contested, forgotten };

  // As `SilentClaimant`.
  struct Silent {
    uint64_t claimant = 0;
    bool with_free_names = false;

    auto operator<=>(const Silent&) const = default;
  };

  explicit Recalls(NameGroup& names);

  // Blocks until each claim that is in the step's way has ended, or its holder has said that it keeps it.
  Result<void> make_way(stored::Step& step);
  // The same for these claims.
  Result<void> recall_all(std::span<const uint64_t> ids, const proto::RecallRequest& request = {},
                          Reason reason = Reason::wanted);

  // Gives what the holder says, but never `WORKING`, and `RELEASED` if it has been revoked instead. The
  // caller commits the rest.
  Result<proto::RecallReply> ask(const stored::Claim& claim, proto::RecallRequest request);

  // Blocks until every group refuses the changes that carry one of these locks or marks.
  Result<void> fence_everywhere(const proto::ClaimIds& ids);

  // The claim's holder has called from there, so that is where it is recalled. Never blocks.
  void heard_from(const stored::Claim& claim, Address address);
  // The claimant has been heard, so a silence that is on record counts no more, unless a recall is waiting.
  Result<void> end_silence(uint64_t claimant);
  // For how long none of this claimant's present claims can be revoked.
  Duration good_for(uint64_t claimant) const;

  // The machine says that a claim was in a step's way. Never blocks.
  void contest(uint64_t id);
  // Contests the claims that a silent holder has for new files. Never blocks.
  void contest_new_files(Silent silent);
  // The leader's duties: recalls what was contested, and claims so old that their holder is probably gone.
  void recall_contested();
  void recall_forgotten();

  // Whether a claim on the directory has been recalled lately, so that another would only be recalled too.
  bool contended(uint64_t directory) const;

 private:
  // Askers of one claim take turns, and share any answer to a question that was put after they came.
  struct Turn {
    explicit Turn(Loop& loop) : asking(loop, 1) {}

    Semaphore asking;
    uint64_t answered = 0;  // The number of the last question that the holder answered.
    size_t askers = 0;
  };

  Result<void> recall(uint64_t id, proto::RecallRequest request, Reason reason);
  Result<std::optional<proto::RecallReply>> call_until_silent(const stored::Claim& claim,
                                                              const proto::RecallRequest& request,
                                                              stored::Silence before);
  Result<void> commit_silence(const stored::Silence& silence);
  Address address_of(const stored::Claim& claim) const;
  Result<void> revoke(std::span<const uint64_t> ids);
  // False if the groups have been told of it lately.
  bool is_news(Silent silent);
  void tell_all_groups(Silent silent);

  NameGroup& names_;
  std::map<uint64_t, Turn> turns_;
  uint64_t questions_ = 0;
  std::multimap<uint64_t, Instant> unanswered_;  // By claimant: since when each call to it has waited.
  std::map<uint64_t, Address> moved_;  // By claim: where its holder is now, if that is not on record.
  std::set<uint64_t> contested_;
  std::vector<Silent> untold_;
  std::map<Silent, Instant> told_;
  Signal one_contested_;
  std::vector<std::pair<uint64_t, Instant>> contended_;  // By hash of the directory, with when that ends.
};

}  // namespace wick::directory

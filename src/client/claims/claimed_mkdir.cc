#include "client/claims/claimed_mkdir.h"

#include "client/names/name_calls.h"
#include "protocol/safety_times.h"

namespace wick {

Result<ClaimedMkdir> mkdir_with_claim(const Client& client, const Target& target,
                                      NameChange::MakeDirectory how, uint32_t mode, Claim& claim,
                                      const proto::ClaimTerms& terms) {
  Loop& loop = client.session.loop();
  proto::ChangeRequest request;
  proto::NameEdit& edit = *request.add_edits();
  std::string unused;
  name_calls::write_edit(loop, {target.names.front(), how, {.mode = mode}}, edit, unused);
  *edit.mutable_claim() = terms;
  const Instant asked = loop.now();
  TouchedName touched{target.start, target.names.front()};
  name_calls::ask_for_news(client, {&touched, 1});
  proto::Changed changed;
  WICK_TRY(
      name_calls::send_change(client, {&touched, 1}, [&](const proto::ChangeOrigin& origin) -> Result<void> {
        *request.mutable_origin() = origin;
        changed = WICK_TRY(
            name_calls::send_renewing_uploads(client, target.start, {}, request, {client.deadline()}));
        std::vector<Entry> entries = WICK_TRY(name_calls::entries_of(changed));
        if (entries.empty()) return fail(Code::outcome_unknown, "the reply is malformed");
        touched.afterwards = std::move(entries.front());
        name_calls::take_news(changed, {&touched, 1});
        return {};
      }));
  const Entry& made = **touched.afterwards;
  claim.asked_of(group_of(made.capability.object));
  claim.granted(asked, kClaimSilence);
  return ClaimedMkdir{made, std::move(*changed.mutable_spares())};
}

}  // namespace wick

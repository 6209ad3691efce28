#include "servers/locate/grant_table.h"

#include <algorithm>
#include <bit>
#include <set>

#include "client/leases/removed_accounts.h"
#include "protocol/gates.h"
#include "replica/skipped_numbers.h"
#include "servers/locate/grant_lists.h"
#include "servers/locate/member_table.h"
#include "servers/locate/table.h"

namespace wick::locate {
namespace {

constexpr size_t kMostAnchors = 64;
constexpr size_t kGrantsInAPage = 256;
constexpr std::string_view kRecordKeys = "G";

struct Anchor {
  uint64_t directory = 0;
  uint64_t generation = 0;
  uint64_t account = 0;
  uint64_t renewals = 0;
  proto::Anchor::Kind kind = proto::Anchor::DIRECTORY;

  auto operator<=>(const Anchor&) const = default;
};

Anchor anchor_from(const proto::Anchor& wire) {
  return {wire.directory(), wire.generation(), wire.account(), wire.renewals(), wire.kind()};
}

std::string record_key(uint32_t grant) { return std::string(kRecordKeys) + big_endian(grant); }
std::string number_key(const proto::GrantRecord& record) { return "H" + record.SerializeAsString(); }
std::string place_of(const Anchor& anchor) {
  return big_endian(anchor.directory) + big_endian(anchor.generation);
}
std::string ended_key(const Anchor& anchor) { return "J" + place_of(anchor); }
std::string renewals_key(uint64_t account) { return "K" + big_endian(account); }

bool has_ended(View& view, const Anchor& anchor) {
  return view.get(ended_key(anchor)) ||
         (anchor.kind == proto::Anchor::MEMBER && !load_account(view, anchor.directory)) ||
         (anchor.account != 0 && anchor.renewals < number_at(view, renewals_key(anchor.account)));
}

struct Anchors {
  void add(const Anchor& anchor) {
    all.insert(anchor);
    realm = anchor;
  }

  proto::GrantRecord record() const {
    std::vector<Anchor> sorted(all.begin(), all.end());
    std::ranges::stable_partition(sorted, [&](const Anchor& each) { return each != realm; });
    proto::GrantRecord record;
    record.set_skipped(skipped);
    for (const Anchor& anchor : sorted) {
      proto::Anchor& wire = *record.add_anchors();
      wire.set_directory(anchor.directory);
      wire.set_generation(anchor.generation);
      wire.set_account(anchor.account);
      wire.set_renewals(anchor.renewals);
      wire.set_kind(anchor.kind);
    }
    return record;
  }

  std::set<Anchor> all;
  Anchor realm;
  uint64_t skipped = 0;
};

// The membership of the show that is their realm. Nothing if they have come through any other show too.
std::optional<Anchor> membership_in(const Anchors& anchors) {
  const auto count = [&](auto kind) { return std::ranges::count(anchors.all, kind, &Anchor::kind); };
  if (anchors.realm.kind != proto::Anchor::SHOW || count(proto::Anchor::SHOW) != 1 ||
      count(proto::Anchor::MEMBER) != 1)
    return std::nullopt;
  return *std::ranges::find(anchors.all, proto::Anchor::MEMBER, &Anchor::kind);
}

// Nothing if the grant has ended. With no anchors, none is needed.
std::optional<Anchors> anchors_for(View& view, const proto::Derivation& wanted) {
  Anchor given = anchor_from(wanted.anchor());
  const auto gather = [&](uint32_t grant, Anchors& into) {
    const proto::GrantRecord record = record_of(view, GrantId{grant});
    for (const proto::Anchor& wire : record.anchors()) {
      Anchor anchor = anchor_from(wire);
      if (wanted.has_next_generation() && place_of(anchor) == place_of(given))
        anchor.generation = wanted.next_generation();
      into.add(anchor);
    }
    into.skipped = std::max(into.skipped, record.skipped());
    return grant == 0 || !record.anchors().empty();
  };
  Anchors anchors;
  Anchors implied;
  if (!gather(wanted.outer(), anchors) || !gather(wanted.inner(), anchors) ||
      !gather(wanted.stored_under(), implied))
    return std::nullopt;
  if (wanted.has_anchor() && !wanted.has_next_generation()) {
    given.renewals = given.account == 0 ? 0 : number_at(view, renewals_key(given.account));
    anchors.add(given);
  }
  if (wanted.is_share()) anchors.skipped = skipped_numbers(view);
  if (anchors.all.size() > kMostAnchors ||
      std::ranges::any_of(anchors.all, [&](const Anchor& each) { return has_ended(view, each); }))
    return std::nullopt;
  if (wanted.for_all_members())
    std::erase_if(anchors.all, [](const Anchor& each) { return each.kind == proto::Anchor::MEMBER; });
  if (implied.all.empty()) return anchors;
  // Whoever reaches the entry later has come through its directory's realm, or has more authority than that.
  // Nothing else is implied, since anybody may have linked that directory in from outside.
  if (anchors.realm != implied.realm) {
    // What a lead links from one place in a show to another is the show's, like all that they save there.
    if (const auto member = membership_in(implied); member && anchors.all.contains(implied.realm))
      anchors.all.erase(*member);
    anchors.all.erase(implied.realm);
  } else if (std::ranges::includes(implied.all, anchors.all)) {
    anchors.all.clear();
  }
  return anchors;
}

std::optional<GrantId> number_for(View& view, const std::optional<Anchors>& anchors) {
  if (!anchors) return GrantId::ended;
  if (anchors->all.empty()) return GrantId::none;
  const uint64_t number = number_at(view, number_key(anchors->record()));
  return number == 0 ? std::nullopt : std::optional(GrantId{static_cast<uint32_t>(number)});
}

Result<GrantId> derive(Transaction& transaction, const proto::Derivation& wanted) {
  const std::optional<Anchors> anchors = anchors_for(transaction, wanted);
  if (const std::optional<GrantId> known = number_for(transaction, anchors)) return *known;
  const proto::GrantRecord record = anchors->record();
  const GrantId parent{wanted.outer()};
  const GrantId grant = WICK_TRY(number_grant(transaction, record, parent, record_of(transaction, parent)));
  transaction.put(record_key(std::to_underlying(grant)), record.SerializeAsString());
  transaction.put(number_key(record), big_endian<uint64_t>(std::to_underlying(grant)));
  return grant;
}

// Gives the count of renewals that the login's anchors have.
uint64_t end_login(Transaction& transaction, uint64_t account) {
  const uint64_t renewals = number_at(transaction, renewals_key(account));
  transaction.put(renewals_key(account), big_endian(renewals + 1));
  return renewals;
}

void end(Transaction& transaction, const proto::Anchor& anchor) {
  const bool queues = is_open(Gate::queued_endings, transaction.version());
  if (anchor.account() != 0) {
    const uint64_t renewals = end_login(transaction, anchor.account());
    if (queues) queue_login(transaction, anchor.account(), renewals);
    return;
  }
  const std::string key = ended_key(anchor_from(anchor));
  if (queues && !transaction.get(key)) queue_anchor(transaction, anchor);
  transaction.put(key, {});
}

void add_marks_between(uint32_t last, uint32_t next, std::vector<uint64_t>& marks) {
  for (uint32_t first = last + 1; first < next;) {
    const int order = std::min<int>(std::countr_zero(first), std::bit_width(next - first) - 1);
    marks.push_back(grant_mark(GrantId{first}, order));
    first += uint32_t{1} << order;
  }
}

}  // namespace

proto::GrantRecord record_of(View& view, GrantId grant) {
  if (grant == GrantId::none) return {};
  return get_record<proto::GrantRecord>(view, record_key(std::to_underlying(grant)))
      .value_or(proto::GrantRecord());
}

bool has_ended(View& view, const proto::Anchor& anchor) { return has_ended(view, anchor_from(anchor)); }

std::optional<GrantId> find_grant(View& view, const proto::Derivation& wanted) {
  return number_for(view, anchors_for(view, wanted));
}

// A number with no record may have been given out in a history that was lost, and nothing could end it later.
std::optional<std::vector<uint64_t>> marks_of_ended(View& view, uint32_t& last, uint32_t end) {
  if (last + 1 >= end) return std::nullopt;
  std::vector<std::pair<uint32_t, proto::GrantRecord>> page;
  view.scan(record_key(last + 1), record_key(end), [&](std::string_view key, std::string_view value) {
    page.emplace_back(get_big_endian<uint32_t>(&key[kRecordKeys.size()]),
                      parse_record<proto::GrantRecord>(value));
    return page.size() < kGrantsInAPage;
  });
  const uint32_t sure = first_sure_number(view);
  // Earlier releases left the logins of the users that they removed in force.
  const auto is_over = [&](const proto::Anchor& each) {
    return has_ended(view, each) || (each.account() != 0 && !load_account(view, each.account()));
  };
  std::vector<uint64_t> marks;
  for (const auto& [number, record] : page) {
    add_marks_between(std::exchange(last, number), std::min(number, sure), marks);
    if (std::ranges::any_of(record.anchors(), is_over)) marks.push_back(grant_mark(GrantId{number}));
  }
  if (page.empty()) add_marks_between(std::exchange(last, end - 1), std::min(end, sure), marks);
  return marks;
}

void end_all_logins(Transaction& transaction, uint64_t account) {
  end_login(transaction, account);
  queue_login(transaction, account, std::nullopt);
}

Result<std::string> GrantTable::apply(Transaction& transaction, std::string_view bytes) {
  const auto command = parse_record<proto::GrantCommand>(bytes);
  proto::GrantNumber reply;
  if (command.has_derive()) {
    reply.set_number(std::to_underlying(WICK_TRY(derive(transaction, command.derive()))));
  } else if (command.has_change_member()) {
    WICK_TRY(change_member(transaction, command.change_member()));
  } else if (command.has_told()) {
    note_told(transaction, command.told());
  } else {
    end(transaction, command.end());
  }
  return reply.SerializeAsString();
}

}  // namespace wick::locate

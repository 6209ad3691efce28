#include "replica/host/disputes.h"

#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include "replica/host/breaks.h"
#include "replica/host/eras.h"

namespace wick::replica {
namespace {

constexpr std::string_view kDisputesKey = "+d";
constexpr int kMostTestimonies = 256;
constexpr Duration kClockSlack = 10s;

using Testimonies = google::protobuf::RepeatedPtrField<Testimony>;

void drop(Testimonies& all, uint32_t ip) {
  if (const auto found = std::ranges::find(all, ip, &Testimony::ip); found != all.end()) all.erase(found);
}

void add(Testimonies& all, const Testimony& one) {
  drop(all, one.ip());
  if (all.size() >= kMostTestimonies) all.erase(all.begin());
  *all.Add() = one;
}

}  // namespace

std::string describe_dispute(uint32_t witness_ip) {
  return fmt::format(
      "{0} has seen changes that the servers lack; put their newer data back, or go on without it by `wick "
      "recover`, or by `wick recover --excuse {0}` if that machine has been to a copy of the cluster",
      Address{witness_ip}.ip_text());
}

Disputes::Disputes(MemberContext& host, const Raft& raft, GroupState& state, Proposals& proposals,
                   GroupId group)
    : host_(host),
      raft_(raft),
      state_(state),
      proposals_(proposals),
      key_(host.keys.derive(fmt::format("points {}", group))) {}

uint64_t Disputes::seal_of(const Point& point) const {
  static_assert(sizeof key_ >= crypto_shorthash_KEYBYTES && sizeof point.seal == crypto_shorthash_BYTES);
  std::array<char, 4 * sizeof(uint64_t)> sealed;
  char* next = sealed.data();
  for (const uint64_t field : {point.era, point.term, point.index, static_cast<uint64_t>(point.wall_time)})
    put_big_endian(std::exchange(next, next + sizeof field), field);
  std::array<uint8_t, crypto_shorthash_BYTES> seal;
  crypto_shorthash(seal.data(), reinterpret_cast<const uint8_t*>(sealed.data()), sealed.size(), key_.data());
  return get_big_endian<uint64_t>(reinterpret_cast<const char*>(seal.data()));
}

std::optional<Point> Disputes::point_for(const Call& call) {
  // A server of another history would take the point back to its own, and stop that.
  if (call.pass && kind_of(call.pass->object) == ObjectKind::server_pass &&
      !host_.peers.is_familiar(call.from))
    return std::nullopt;
  const Applied& applied = state_.applied();
  if (point_.index != applied.index() || point_.term != applied.term()) {
    point_ = {host_.era, applied.term(), applied.index(), host_.loop.wall_time()};
    point_.seal = seal_of(point_);
  }
  return point_;
}

// A recovery gives up only what came before it. If the earlier era has gone on since, these servers may be a
// trial copy. A time in the future shows only that a clock was wrong.
bool Disputes::is_given_up(const Point& point) const {
  const auto is_after = [&](int64_t time) { return point.wall_time > time + kClockSlack.count(); };
  return point.era < host_.era &&
         (host_.era_began == 0 || !is_after(host_.era_began) || is_after(host_.loop.wall_time()));
}

bool Disputes::lacks(const Point& point, uint32_t witness_ip) const {
  if (is_given_up(point) || raft_.log().has_had({point.term, point.index})) return false;
  const auto excuses = [&](const Testimony& one) {
    return one.ip() == witness_ip && one.wall_time() >= point.wall_time;
  };
  return record_.era() != host_.era || std::ranges::none_of(record_.excused(), excuses);
}

bool Disputes::may_have_lost(const Point& point) const {
  if (point.era < host_.era) return false;
  // A copy would have held an election.
  if (raft_.log().has_had_term(point.term)) return true;
  const Duration age(host_.loop.wall_time() - point.wall_time);
  if (age < 0s) return true;
  const Instant made = host_.loop.now() - age;
  if (host_.whole_since < made) return false;
  // One that is missing may have been recovered without these.
  const auto began_it = [&](ServerId server) { return heir_mark(server) == heir_mark(point.era); };
  if (point.era > host_.era && std::ranges::none_of(host_.peers.heard_since(made), began_it)) return true;
  const Semaphore::Held share = state_.share();
  Batch view = state_.view();
  bool was_served = false;
  unless_damaged([&] { was_served = was_served_at(view, state_.applied(), point.wall_time); });
  return !was_served;
}

// A leader that has been deposed while its clock stood still lacks good points too, but it cannot commit.
Result<void> Disputes::admit(const Call& call) {
  const uint32_t ip = call.from.ip;
  if (!call.point || !lacks(*call.point, ip) || call.point->seal != seal_of(*call.point))
    return host_.stopped_by.empty() ? Result<void>() : refuse(host_.stopped_by.begin()->second);
  ++host_.loop.counter("replica_points_lacked_total");
  if (may_have_lost(*call.point) && open().size() < kMostTestimonies &&
      std::ranges::count(open(), ip, &Testimony::ip) == 0) {
    DisputeRecord change;
    change.add_open()->set_ip(ip);
    change.mutable_open(0)->set_wall_time(call.point->wall_time);
    if (!commit(std::move(change))) return fail(Code::not_here);
    spdlog::warn("{}", describe_dispute(ip));
  }
  return refuse(ip);
}

// Naming this very server tells the caller's kernel that the reason is worth reporting.
std::unexpected<Error> Disputes::refuse(uint32_t witness_ip) const {
  return fail(Error{Code::not_here, describe_dispute(witness_ip), host_.kernel.address()});
}

Result<void> Disputes::excuse(uint32_t witness_ip) {
  DisputeRecord change;
  Testimony& excused = *change.add_excused();
  excused.set_ip(witness_ip);
  excused.set_wall_time(host_.loop.wall_time());
  // The copy's clock may have been ahead.
  for (const Testimony* one : open()) excused.set_wall_time(std::max(excused.wall_time(), one->wall_time()));
  return commit(std::move(change));
}

Result<void> Disputes::commit(DisputeRecord change) {
  change.set_era(host_.era);
  Command command;
  command.set_machine(static_cast<uint32_t>(MachineId::disputes));
  command.set_body(change.SerializeAsString());
  WICK_TRY(proposals_.propose(std::move(command), {}));
  return {};
}

std::span<const Testimony* const> Disputes::open() const {
  if (record_.era() != host_.era) return {};
  return {record_.open().data(), static_cast<size_t>(record_.open_size())};
}

Result<std::string> Disputes::apply(Transaction& transaction, std::string_view command) {
  const auto change = parse_record<DisputeRecord>(command);
  if (record_.era() != change.era()) record_.Clear();
  record_.set_era(change.era());
  for (const Testimony& one : change.open()) add(*record_.mutable_open(), one);
  for (const Testimony& one : change.excused()) {
    drop(*record_.mutable_open(), one.ip());
    add(*record_.mutable_excused(), one);
  }
  transaction.put(kDisputesKey, record_.SerializeAsString());
  return "";
}

void Disputes::reload(View& view) {
  record_ = get_record<DisputeRecord>(view, kDisputesKey).value_or(DisputeRecord());
}

}  // namespace wick::replica

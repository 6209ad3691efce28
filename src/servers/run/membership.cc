#include "servers/run/membership.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "client/leases/passes.h"
#include "client/locate/locator.h"
#include "protocol/locate.wick.h"
#include "protocol/process.wick.h"
#include "protocol/process_objects.h"
#include "servers/common/silence.h"

namespace wick::run {
namespace {

// Channels to processors are opened in advance, or a job of 240 frames would first wait 30 ms for key
// exchanges. They are opened no faster than this, since a new leader has other work.
constexpr Duration kOpeningGap = 1ms;
constexpr Duration kTick = 250ms;
constexpr Duration kOverdue = kPulseInterval + 1s;
// With a change of leader and the fence on top, a loss is still reported within 15 s.
constexpr Duration kGivenUpAfter = 8s;
// A processor gets at least this long to be heard after the leader has changed, or has itself been cut off.
constexpr Duration kLastChance = 3s;
constexpr Duration kIsolatedAfter = 4s;
constexpr Duration kMostExcused = 30s;
// At most this many processors that are not overdue are probed in one tick. A new leader has enough
// handshakes to do, and the rest send pulses anyway.
constexpr int kMostEarlyProbes = 32;
constexpr int kEarlierPorts = 8;

std::string in_use(const Processor& holder) {
  return fmt::format("the name {} is in use by the processor at {}", holder.boot().name(),
                     Address::unpack(holder.record.address()).text());
}

bool is_as_recorded(const Processor* processor, const Port& port, const Capability& pool_pass, Address from) {
  return processor != nullptr && processor->port == port && processor->record.address() == from.packed() &&
         processor->record.pool_pass() == pool_pass.wire();
}

}  // namespace

Membership::Membership(ServerContext& context, Journal& journal, Pool& pool, Limits& limits,
                       Attempts& attempts, SpawnedFences& spawned)
    : context_(context),
      journal_(journal),
      pool_(pool),
      limits_(limits),
      attempts_(attempts),
      spawned_(spawned),
      threads_(context.loop()) {}

void Membership::start() {
  for (auto& [id, processor] : pool_.all()) {
    processor.silence =
        std::min<Duration>(processor.record.silent_seconds() * 1s, kGivenUpAfter - kLastChance);
  }
  threads_.spawn([this] {
    for (const Group& group = context_.replicas.group(kRunGroup);; context_.loop().sleep_for(kTick)) {
      if (!group.leading()) continue;
      isolation_ += kTick;
      servers_isolation_ += kTick;
      const bool servers_are_cut_off = are_servers_cut_off();
      early_probes_ = 0;
      for (auto& [id, processor] : pool_.all()) tick(processor, servers_are_cut_off);
      limits_.expire();
      attempts_.dispatch();  // A retry may have run out of patience, or a service waited long enough.
      attempts_.preempt();
      std::ignore = journal_.flush();
    }
  });
}

bool Membership::is_beside_a_server(Address address) const {
  const auto map = context_.session.locator().known();
  return map && std::ranges::any_of(map->servers(), [&](const proto::ServerRecord& server) {
           return server.state() != proto::ServerRecord::GONE &&
                  Address::unpack(server.address()).ip == address.ip;
         });
}

void Membership::note_contact(Address from) {
  isolation_ = {};
  if (servers_isolation_ > 0s && !is_beside_a_server(from)) servers_isolation_ = {};
}

void Membership::note_look(Address from) {
  if (isolation_ > 0s && !is_beside_a_server(from)) isolation_ = {};
}

// Trouble that every other machine has is no one machine's fault.
bool Membership::are_servers_cut_off() const {
  if (servers_isolation_ <= kIsolatedAfter) return false;
  std::set<uint32_t> unheard;
  for (const auto& [id, processor] : pool_.all()) {
    const Address address = Address::unpack(processor.record.address());
    if (!processor.record.down() && !is_beside_a_server(address)) unheard.insert(address.ip);
    if (unheard.size() > 1) return true;
  }
  return false;
}

void Membership::tick(Processor& processor, bool servers_are_cut_off) {
  if (processor.record.down()) return;
  if (processor.aside_for > 0s) {
    processor.aside_for -= kTick;
    if (processor.aside_for <= 0s) take_back(processor);
  }
  processor.silence += kTick;
  if (isolation_ > kIsolatedAfter ||
      (servers_are_cut_off && !is_beside_a_server(Address::unpack(processor.record.address()))))
    processor.silence = std::min(processor.silence, kGivenUpAfter - kLastChance);
  if (processor.silence > kGivenUpAfter) return give_up(processor, "went silent");
  if (processor.silence > kOverdue) {
    processor.answering = false;
    pool_.update(processor);
    if (const auto seconds = static_cast<uint32_t>(processor.silence / 1s);
        seconds != processor.record.silent_seconds()) {
      processor.record.set_silent_seconds(seconds);
      pool_.save(processor);
    }
  }
  if (processor.answering || probing_.contains(processor.id())) return;
  if (processor.silence <= kOverdue) {
    // In a large pool the few early probes go to processors that could take a waiting job.
    const bool full = processor.slots_in_use() >= processor.boot().slots();
    if ((full && std::ssize(pool_.all()) > kMostEarlyProbes) || ++early_probes_ > kMostEarlyProbes) return;
  }
  probing_.insert(processor.id());
  threads_.spawn([this, &processor] { probe(processor); });
}

// Asking is quicker than waiting for the next pulse, above all for a new leader.
void Membership::probe(Processor& processor) {
  const Capability server = processor.capability(kPoolObject);
  context_.kernel().hint(server.port, Address::unpack(processor.record.address()));
  const auto answer = proto::ProcessStub(context_.kernel()).prepare(server, {}, {context_.loop().now() + 1s});
  const std::string pass = processor.record.pool_pass();
  const Result<void> member = check_pass(context_.session, pass, ObjectKind::pool_pass, 1s);
  probing_.erase(processor.id());
  if (server.port != processor.port || pass != processor.record.pool_pass()) return;
  if (is_revoked(member)) {
    processor.record.set_expelled(true);
    return give_up(processor, "was expelled");
  }
  if (!answer) return;
  attempts_.pass_epoch(answer->highest_epoch());
  // An answer to a probe excuses silence only for a while, since a processor that cannot make calls could
  // never report. Time in which no pass can be checked does not count, because nobody can call then.
  if (member) processor.excused += processor.silence;
  if (processor.excused > kMostExcused) return give_up(processor, "lost touch with the servers");
  end_silence(processor);
  processor.answering = processor.excused <= kOverdue;
  processor.cut_off = answer->cut_off();
  take_back(processor);
}

void Membership::note_cut_off(Processor& processor, bool cut_off) {
  if (std::exchange(processor.cut_off, cut_off) != cut_off) take_back(processor);
}

void Membership::end_silence(Processor& processor) {
  processor.silence = {};
  if (processor.record.silent_seconds() == 0) return;
  processor.record.clear_silent_seconds();
  pool_.save(processor);
}

void Membership::take_back(Processor& processor) {
  pool_.update(processor);
  attempts_.dispatch();
}

void Membership::give_up(Processor& processor, std::string_view what_happened) {
  spdlog::info("processor {} {}", processor.boot().name(), what_happened);
  processor.record.set_down(true);
  pool_.save(processor);
  attempts_.lose_all(processor, what_happened);
  spawned_.lose_all(processor);
  attempts_.dispatch();  // A retry may have been waiting for this processor.
}

void Membership::drain(Processor& processor, bool draining) {
  processor.record.set_draining(draining);
  if (!draining) {
    processor.aside_for = {};
    processor.strikes = processor.failures_in_a_row = 0;
  }
  pool_.save(processor);
  take_back(processor);
}

void Membership::replace_boot(Processor& processor, const proto::Boot& boot, const Port& port) {
  if (!processor.boot().port().empty()) {
    give_up(processor, "restarted");
    auto& earlier = *processor.record.mutable_earlier_ports();
    earlier.Add(std::string(processor.boot().port()));
    if (earlier.size() > kEarlierPorts) earlier.erase(earlier.begin());
  }
  *processor.record.mutable_boot() = boot;
  processor.port = port;
  processor.aside_for = {};
  processor.strikes = processor.failures_in_a_row = 0;
}

bool Membership::is_from(const Placement& attempt, const proto::Boot& boot) {
  return attempt.record.port() == boot.port() &&
         pool_.at(attempt.record.fence().processor()).boot().secret() == boot.secret();
}

Result<Processor*> Membership::leave(const proto::Boot& boot) {
  Processor* processor = pool_.find(boot.name());
  if (processor == nullptr || processor->boot().secret() != boot.secret()) {
    return fail(Code::denied, "that processor is not in the pool");
  }
  if (!processor->record.down()) give_up(*processor, "was stopped");
  return processor;
}

Result<void> Membership::require_name(const std::string& name, const Capability& pool_pass) {
  const Processor* holder = pool_.find(name);
  if (holder == nullptr || holder->record.pool_pass() == pool_pass.wire()) return {};
  const std::string held_by = holder->record.pool_pass();
  const Result<void> checked = check_pass(context_.session, held_by, ObjectKind::pool_pass);
  if (is_revoked(checked) && holder->record.pool_pass() == held_by) return {};
  WICK_TRY(checked);
  return fail(Code::denied, fmt::format("the name {} is another processor's; expel that one first", name));
}

bool Membership::answers(const Processor& processor, Address at) {
  context_.kernel().hint(processor.port, at);
  return proto::ProcessStub(context_.kernel())
      .prepare(processor.capability(kPoolObject), {}, {context_.loop().now() + 1s})
      .has_value();
}

Result<void> Membership::require_vacancy(const proto::Newcomer& newcomer) {
  const Processor* holder = pool_.find(newcomer.name());
  if (holder == nullptr || holder->record.down() ||
      is_revoked(check_pass(context_.session, holder->record.pool_pass(), ObjectKind::pool_pass)))
    return {};
  const Address at = Address::unpack(holder->record.address());
  if (answers(*holder, at)) return fail(Code::exists, in_use(*holder));
  // A machine that has rebooted need not wait for its last boot to be given up. `hear` has the last word.
  if (at.ip == newcomer.ip()) return {};
  return fail(Code::busy, in_use(*holder));
}

// `denied` if the boot breaks its fleet's terms.
Result<bool> Membership::is_in_fleet(const proto::Boot& boot, const Capability& pool_pass, Address from) {
  proto::Applicant applicant;
  applicant.set_account(sequence_of(pool_pass.object));
  if (applicant.account() == kFounderAccount) return false;
  applicant.set_name(boot.name());
  applicant.set_ip(from.ip);
  const Via via = context_.to_group(kLocateGroup, context_.loop().now() + kPulseInterval);
  const auto standing = proto::LocateStub(context_.kernel()).vet(context_.keys.server_pass(), applicant, via);
  if (journal_.closed()) return not_leading();
  return WICK_TRY(busy_if_silent(standing)).in_fleet();
}

// Boots have no order, and the pulse of a dead one may have been held up. So a boot replaces another only if
// it answers a call that is made now.
Result<void> Membership::require_life(const proto::Boot& boot, const Port& port, Address from) {
  const Processor* holder = pool_.find(boot.name());
  if (holder == nullptr || holder->port == port ||
      std::ranges::count(holder->record.earlier_ports(), boot.port()) > 0)
    return {};
  const Port replaced = holder->port;
  Processor newcomer{.port = port};
  *newcomer.record.mutable_boot() = boot;
  const bool answer = answers(newcomer, from);
  if (journal_.closed()) return not_leading();
  if (holder->port == port || (answer && holder->port == replaced)) return {};
  return fail(Code::unavailable, "the run service cannot call this processor");
}

Result<Processor*> Membership::hear(const proto::Boot& boot, const Capability& pool_pass, Address from) {
  const Port port = WICK_TRY(Port::from_wire(boot.port()));
  if (boot.name().empty() || boot.name().size() > 255 || boot.secret().size() != sizeof(Secret) ||
      boot.slots() == 0 || boot.slots() > kMaxSlots) {
    return fail(Code::invalid,
                fmt::format("a processor needs a name, a secret and 1 to {} slots", kMaxSlots));
  }
  const bool new_from_fleet = !is_as_recorded(pool_.find(boot.name()), port, pool_pass, from) &&
                              WICK_TRY(is_in_fleet(boot, pool_pass, from));
  WICK_TRY(require_name(boot.name(), pool_pass));
  WICK_TRY(require_life(boot, port, from));
  Processor* processor = pool_.find(boot.name());
  if (processor == nullptr) {
    processor = WICK_TRY(pool_.add(boot.name()));
  } else if (new_from_fleet && processor->port != port && !processor->record.down() &&
             processor->record.pool_pass() == pool_pass.wire() &&
             processor->record.address() != from.packed()) {
    // Two of a fleet's machines may have the same pass. Only at the holder's own address is one its
    // successor.
    return fail(Code::denied, in_use(*processor));
  }
  const bool new_boot = boot.port() != processor->boot().port();
  if (new_boot ? std::ranges::count(processor->record.earlier_ports(), boot.port()) > 0
               : boot.secret() != processor->boot().secret()) {
    return fail(Code::denied, fmt::format("another processor has taken the name {}", boot.name()));
  }
  if (new_boot) replace_boot(*processor, boot, port);

  const bool returned =
      new_boot || processor->record.down() || !is_as_recorded(processor, port, pool_pass, from);
  if (returned) {
    processor->record.set_down(false);
    processor->record.set_expelled(false);
    processor->record.set_pool_pass(pool_pass.wire());
    processor->record.set_address(from.packed());
    pool_.save(*processor);
  }
  end_silence(*processor);
  processor->excused = {};
  if (!std::exchange(processor->answering, true) || returned) {
    context_.kernel().hint(port, from);
    take_back(*processor);
  }
  if (const Instant now = context_.loop().now(); now >= next_opening_) {
    next_opening_ = now + kOpeningGap;
    context_.kernel().warm(port);
  }
  return processor;
}

}  // namespace wick::run

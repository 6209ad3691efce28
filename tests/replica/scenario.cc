#include "replica/scenario.h"

#include <gtest/gtest.h>

namespace wick::test {

using namespace replica;

Scenario::Scenario(ServerId size) {
  founders_.set_index(1);
  LogRecord founding;
  founding.set_trusted(true);
  founding.set_previous_index(1);
  for (ServerId server = 1; server <= size; ++server) founders_.add_voters(server);
  for (ServerId server = 1; server <= size; ++server) {
    disks_[server] = {{founding}, true};
    start(server);
  }
  run(2 * kHeartbeat);
  EXPECT_EQ(leader(), 1);
}

void Scenario::start(ServerId server) {
  PersistentState persistent;
  for (const LogRecord& record : disk(server).records) persistent.replay(record);
  if (disk(server).founded) persistent.rest_on({0, 1}, founders_, {});
  members_[server].emplace(0, server, std::move(persistent), now_, ++starts_ << 20, [](std::string_view) {});
  members_[server]->prefer(1);
}

bool Scenario::connected(ServerId from, ServerId to) const {
  return sides_.empty() || std::ranges::any_of(sides_, [&](const Side& side) {
           return side.contains(from) && side.contains(to);
         });
}

std::vector<Outgoing> Scenario::intercept(ServerId server) {
  Raft& raft = (*this)[server];
  if (raft.needs_save() && !disk(server).stalled) {
    raft.begin_save(disk(server).records.emplace_back());
    raft.end_save();
  }
  std::vector<Outgoing> messages;
  raft.take_messages(now_, messages);
  raft.check_invariants();
  return messages;
}

void Scenario::deliver(ServerId from, const std::vector<Outgoing>& messages) {
  for (const auto& [to, message] : messages) {
    if (!members_[to] || !connected(from, to)) continue;
    members_[to]->step(from, message, now_);
    members_[to]->check_invariants();
  }
}

bool Scenario::serve(ServerId server) {
  Raft& raft = (*this)[server];
  // No log is ever trimmed here, so the only snapshot is the founding state.
  if (const ServerId source = raft.snapshot_source(); source != 0 && members_[source]) {
    disk(server).founded = true;
    raft.restore({0, 1}, founders_, {}, members_[source]->term(), now_);
  }
  const std::vector<Outgoing> messages = intercept(server);
  for (const Outgoing& message : messages) {
    if (delays_.contains(message.to)) {
      delayed_.emplace(now_ + delays_.at(message.to), std::pair(server, message));
    } else {
      deliver(server, {message});
    }
  }
  return !messages.empty();
}

void Scenario::settle() {
  for (bool busy = true; std::exchange(busy, false);) {
    for (auto& [server, raft] : members_) busy |= raft && serve(server);
  }
  leader();
}

void Scenario::run(Duration time) {
  for (const Instant end = now_ + time; now_ < end;) {
    settle();
    now_ += 1ms;
    while (!delayed_.empty() && delayed_.begin()->first <= now_) {
      const auto [from, message] = delayed_.extract(delayed_.begin()).mapped();
      deliver(from, {message});
    }
    for (auto& [server, raft] : members_) {
      if (!raft) continue;
      if (now_.time_since_epoch() % kHeartbeat == Duration()) raft->tick(now_);
      raft->check_election(now_);
    }
  }
  settle();
}

ServerId Scenario::leader() {
  ServerId found = 0;
  for (const auto& [server, raft] : members_) {
    if (!raft || raft->role() != Raft::Role::leader || raft->lease_end() <= now_) continue;
    EXPECT_EQ(found, 0) << "two members hold the lease";
    found = server;
  }
  return found;
}

std::string Scenario::log(ServerId server, bool committed_only) {
  const Raft& raft = (*this)[server];
  const uint64_t last = committed_only ? raft.commit() : raft.log().last().index;
  std::string data;
  for (uint64_t index = raft.log().base().index + 1; index <= last; ++index)
    data += raft.log().at(index).data();
  return data;
}

}  // namespace wick::test

#include "replica/host/reply_table.h"

#include <algorithm>

#include "platform/encoding.h"

namespace wick::replica {
namespace {

std::string key_of(const decltype(CallId::client)& client, uint64_t sequence) {
  std::string key(view_of(client));
  append_big_endian(key, sequence);
  return key;
}

// The price keeps one machine from filling the whole table in less than two fifths of a reply's lifetime.
Duration price_of_reply(const ReplicaLimits& limits) {
  return limits.reply_lifetime * 2 / static_cast<int64_t>(5 * limits.replies);
}

}  // namespace

Reply reply_of(const Result<std::string>& result) {
  Reply reply;
  if (!result) reply.set_error(static_cast<uint32_t>(result.error().code));
  reply.set_body(result ? *result : result.error().message);
  return reply;
}

Result<std::string> result_of(Reply reply) {
  if (reply.error() != 0) return fail(static_cast<Code>(reply.error()), reply.body());
  return std::move(*reply.mutable_body());
}

ReplyTable::Standing ReplyTable::standing(const CallId& call, const Applied& applied) const {
  if (const auto found = clients_.find(call.client); found != clients_.end()) {
    if (std::ranges::binary_search(found->second->sequences, call.sequence)) return Standing::answered;
    if (call.sequence < found->second->floor) return Standing::forgotten;
  }
  return call.stamp < applied.forgotten_through() ? Standing::forgotten : Standing::fresh;
}

std::optional<Reply> ReplyTable::find(Batch& batch, const CallId& call) {
  const std::optional<std::string> bytes = batch.get(kReplySpace, key_of(call.client, call.sequence));
  Reply reply;
  if (!bytes || !reply.ParseFromString(*bytes)) return std::nullopt;
  return reply;
}

ReplyTable::Client& ReplyTable::touch(const ClientId& id) {
  const auto [found, added] = clients_.try_emplace(id);
  if (added) found->second = by_age_.insert(by_age_.end(), Client{id});
  by_age_.splice(by_age_.end(), by_age_, found->second);
  return *found->second;
}

void ReplyTable::drop_below(Batch& batch, Client& client, std::vector<uint64_t>::iterator end) {
  for (auto each = client.sequences.begin(); each != end; ++each, --replies_) {
    batch.set(kReplySpace, key_of(client.id, *each), std::nullopt);
  }
  client.sequences.erase(client.sequences.begin(), end);
}

bool ReplyTable::is_overdrawn(uint32_t ip, Duration log_time, const ReplicaLimits& limits) const {
  const auto debt = debts_.find(ip);
  return debt != debts_.end() &&
         debt->second - log_time > price_of_reply(limits) * static_cast<int64_t>(limits.replies / 4);
}

void ReplyTable::store(Batch& batch, const CallId& call, uint32_t ip, Reply reply,
                       const ReplicaLimits& limits) {
  const size_t before = replies_;
  Client& client = touch(call.client);
  // The latest reply always stays, since it is what records the floor.
  client.floor = std::max(client.floor, std::min(call.floor, call.sequence));
  client.index = batch.index();
  client.time = batch.time();
  drop_below(batch, client, std::ranges::lower_bound(client.sequences, client.floor));
  client.sequences.insert(std::ranges::lower_bound(client.sequences, call.sequence), call.sequence);
  ++replies_;
  if (replies_ != before) {
    Duration& debt = debts_[ip];
    debt = std::max(debt, client.time) + price_of_reply(limits) * static_cast<int64_t>(replies_ - before);
  }
  reply.set_index(client.index);
  reply.set_time(client.time.count());
  reply.set_floor(client.floor);
  batch.set(kReplySpace, key_of(call.client, call.sequence), reply.SerializeAsString());
}

void ReplyTable::expire(Batch& batch, Applied& applied, const ReplicaLimits& limits) {
  if (batch.time() > debts_swept_at_ + 1s) {
    debts_swept_at_ = batch.time();
    std::erase_if(debts_, [this](const auto& debt) { return debt.second <= debts_swept_at_; });
  }
  while (!by_age_.empty()) {
    Client& oldest = by_age_.front();
    if (replies_ <= limits.replies && oldest.time + limits.reply_lifetime > batch.time()) return;
    applied.set_forgotten_through(oldest.index);
    drop_below(batch, oldest, oldest.sequences.end());
    clients_.erase(oldest.id);
    by_age_.pop_front();
  }
}

bool ReplyTable::load(Batch& batch) {
  *this = {};
  bool sound = true;
  Reply reply;
  constexpr size_t kKeySize = sizeof(ClientId) + sizeof(uint64_t);
  batch.scan(
      kReplySpace, {}, std::string(kKeySize + 1, '\xff'), [&](std::string_view key, std::string_view value) {
        sound = key.size() == kKeySize && reply.ParseFromArray(value.data(), static_cast<int>(value.size()));
        if (!sound) return false;
        ClientId id;
        copy_exactly(key.substr(0, id.size()), id);
        Client& client = touch(id);
        client.floor = std::max(client.floor, reply.floor());
        client.index = std::max(client.index, reply.index());
        client.time = std::max(client.time, Duration(reply.time()));
        client.sequences.push_back(get_big_endian<uint64_t>(&key[id.size()]));
        ++replies_;
        return true;
      });
  by_age_.sort([](const Client& a, const Client& b) { return a.index < b.index; });
  return sound;
}

}  // namespace wick::replica

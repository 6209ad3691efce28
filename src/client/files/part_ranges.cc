#include "client/files/part_ranges.h"

namespace wick::files {

std::optional<RangeKeys> PartRanges::keys_at(ServerId holder, const OpenFile& file) {
  const Given* given = given_.find(place_of(holder, file));
  if (given == nullptr || given->capability != file.capability || given->size != file.size ||
      given->root != file.content.root || given->blob != file.content.blob || given->tag != file.content.tag)
    return std::nullopt;
  return given->keys;
}

void PartRanges::keep_keys(ServerId holder, const OpenFile& file, std::string_view keys) {
  if (ranges_ == nullptr || keys.empty()) return;
  const Content& content = file.content;
  given_[place_of(holder, file)] = {file.size,   content.root,    content.blob,
                                    content.tag, file.capability, RangeKeys::parse(keys)};
}

void PartRanges::keep_ticket(const Port& peer, std::string_view ticket) {
  const bool is_usable = ranges_ != nullptr && ticket.size() == sizeof(RangeKey);
  tickets_[peer] = is_usable ? std::optional(range_key_from(ticket)) : std::nullopt;
}

Result<PartRanges::Answer> PartRanges::from_holder(ServerId holder, const Port& port, const Read& wanted) {
  const std::optional<RangeKeys> keys = keys_at(holder, wanted.file);
  if (!keys) return fail(Code::unavailable);
  Result<Answer> answer = read(port, std::nullopt, *keys, wanted);
  if (!answer && answer.error().code == Code::denied) given_[place_of(holder, wanted.file)].keys.reset();
  return answer;
}

Result<PartRanges::Answer> PartRanges::from_peer(const Peer& peer, std::string_view name,
                                                 const Read& wanted) {
  const std::optional<RangeKey>* ticket = tickets_.find(peer.port);
  if (ticket == nullptr || !*ticket) return fail(Code::unavailable);
  Result<Answer> answer = read(peer.port, peer.address, {**ticket, range_key_from(name)}, wanted);
  if (!answer && answer.error().code == Code::denied && !wanted.keeps_ticket) tickets_[peer.port].reset();
  return answer;
}

Result<PartRanges::Answer> PartRanges::read(const Port& port, std::optional<Address> address,
                                            const RangeKeys& keys, const Read& read) {
  const PartSubject part{keys, read.chunk, read.leaves, read.wants_proof};
  const TreeShape shape = read.file.shape();
  const kernel::RangeRequest request{.port = port,
                                     .subject = part.wire(),
                                     .head_size = static_cast<uint32_t>(part.proof_size(shape)),
                                     .bulk_size = static_cast<uint32_t>(part.in_chunk(shape).size()),
                                     .is_awaited = read.is_awaited,
                                     .deadline = read.deadline,
                                     .stretch_until = read.stretch_until};
  Result<Couriers::Hashed> got = fail(Code::unavailable);
  if (!own_share_.spend(request.bulk_size, loop_.now())) got = couriers_.read_range(request, address);
  if (!got && got.error().code == Code::unavailable)
    got = Couriers::Hashed{WICK_TRY(ranges_->read_range(request)), {}};
  const auto [answer, own_hashes] = WICK_TRY(std::move(got));
  return Answer{answer.bulk, answer.head.slice(0, sizeof(Hash)), answer.head.slice(sizeof(Hash)), own_hashes};
}

}  // namespace wick::files

#include "kernel/secure/noise.h"

#include <sodium.h>

#include <utility>

#include "kernel/secure/cipher.h"
#include "kernel/wire/packet.h"
#include "wick/bytes.h"

namespace wick::kernel::noise {
namespace {

constexpr std::string_view kProtocolName = "Noise_NX_25519_AESGCM_SHA256";

Secret hmac(const Secret& key, std::string_view data) {
  Secret out;
  crypto_auth_hmacsha256(out.data(), as_octets(data).data(), data.size(), key.data());
  return out;
}

std::pair<Secret, Secret> hkdf(const Secret& chaining_key, std::string_view material) {
  const Secret key = hmac(chaining_key, material);
  const Secret first = hmac(key, "\x01");
  return {first, hmac(key, std::string(view_of(first)) + '\x02')};
}

std::span<uint8_t> before_tag(std::string& box) {
  return {reinterpret_cast<uint8_t*>(box.data()), box.size() - kTagSize};
}

}  // namespace

Transcript::Transcript(std::string_view prologue) {
  Writer(hash_.data()).bytes(kProtocolName);
  chaining_key_ = hash_;
  mix_hash(prologue);
}

void Transcript::mix_hash(std::string_view data) {
  const std::string input = std::string(view_of(hash_)).append(data);
  crypto_hash_sha256(hash_.data(), as_octets(input).data(), input.size());
}

void Transcript::mix_salt(std::string_view salt) {
  if (salt.empty()) return;
  mix_hash(salt);
  std::tie(chaining_key_, key_) = hkdf(chaining_key_, view_of(hash_));
}

bool Transcript::mix_key(const std::optional<Secret>& shared) {
  if (shared) std::tie(chaining_key_, key_) = hkdf(chaining_key_, view_of(*shared));
  return shared.has_value();
}

std::string Transcript::encrypt_and_hash(std::string_view plaintext) {
  std::string box = std::string(plaintext).append(kTagSize, '\0');
  Cipher::create(key_)->seal(0, hash_, before_tag(box));
  mix_hash(box);
  return box;
}

std::optional<std::string> Transcript::decrypt_and_hash(std::string_view ciphertext) {
  std::string box(ciphertext);
  if (box.size() < kTagSize || !Cipher::create(key_)->open(0, hash_, before_tag(box))) return std::nullopt;
  mix_hash(ciphertext);
  box.resize(box.size() - kTagSize);
  return box;
}

Keys Transcript::split() const {
  const auto [first, second] = hkdf(chaining_key_, "");
  return {first, second};
}

Initiator::Initiator(std::string_view prologue, Ephemeral ephemeral, std::string_view payload)
    : transcript_(prologue),
      ephemeral_(std::move(ephemeral)),
      first_message_(view_of(ephemeral_.public_key())) {
  transcript_.mix_hash(first_message_);
  transcript_.mix_hash(payload);
  first_message_ += payload;
}

std::optional<Initiator::Finished> Initiator::finish(std::string_view second_message,
                                                     std::string_view salt) const {
  Transcript transcript = transcript_;
  Reader reader(second_message);
  PublicKey theirs;
  if (!copy_exactly(reader.bytes(theirs.size()), theirs)) return std::nullopt;
  transcript.mix_hash(view_of(theirs));
  transcript.mix_salt(salt);
  if (!transcript.mix_key(ephemeral_.agree_with(theirs))) return std::nullopt;

  PublicKey responder;
  const auto identity = transcript.decrypt_and_hash(reader.bytes(responder.size() + kTagSize));
  if (!identity || !copy_exactly(*identity, responder)) return std::nullopt;
  if (!transcript.mix_key(ephemeral_.agree_with(responder))) return std::nullopt;

  auto payload = transcript.decrypt_and_hash(reader.rest());
  if (!payload) return std::nullopt;
  return Finished{responder, std::move(*payload), transcript.split()};
}

std::optional<Response> respond(std::string_view prologue, const PortKey& identity,
                                const Ephemeral& ephemeral, std::string_view first_message,
                                std::string_view payload, std::string_view salt) {
  Transcript transcript(prologue);
  Reader reader(first_message);
  PublicKey theirs;
  if (!copy_exactly(reader.bytes(theirs.size()), theirs)) return std::nullopt;
  transcript.mix_hash(view_of(theirs));
  transcript.mix_hash(reader.rest());

  std::string message(view_of(ephemeral.public_key()));
  transcript.mix_hash(message);
  transcript.mix_salt(salt);
  if (!transcript.mix_key(ephemeral.agree_with(theirs))) return std::nullopt;
  message += transcript.encrypt_and_hash(view_of(identity.public_key));
  if (!transcript.mix_key(agree(identity.secret, theirs))) return std::nullopt;
  message += transcript.encrypt_and_hash(payload);

  const Keys keys = transcript.split();
  return Response{std::move(message), {keys.receive, keys.send}};
}

}  // namespace wick::kernel::noise

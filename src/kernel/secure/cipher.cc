#include "kernel/secure/cipher.h"

#include <openssl/evp.h>
#include <sodium.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "kernel/wire/packet.h"

#ifdef WICK_IPSEC_MB
#include "platform/ipsec_mb.h"

// The library's header declares these for the older instruction sets only.
extern "C" {
decltype(aes_gcm_enc_256_avx_gen4) aes_gcm_enc_256_vaes_avx512, aes_gcm_dec_256_vaes_avx512;
void aes_gcm_precomp_256_vaes_avx512(gcm_key_data* key);
void aes_keyexp_256_enc_avx512(const void* key, void* expanded);
}
#endif

namespace wick::kernel {
namespace {

using Associated = std::span<const uint8_t>;
using Text = std::span<uint8_t>;

struct Nonce : std::array<uint8_t, 12> {
  explicit Nonce(uint64_t counter) { Writer(data()).number(uint32_t{0}).number(counter); }
};

uint8_t* tag_of(Text text) { return text.data() + text.size(); }

#ifdef WICK_IPSEC_MB
struct Routines {
  void (*expand)(const void* key, void* expanded);
  void (*prepare)(gcm_key_data* key);
  decltype(&aes_gcm_enc_256_avx_gen4) seal;
  decltype(&aes_gcm_dec_256_avx_gen4) open;
};

constexpr Routines kAvx512{aes_keyexp_256_enc_avx512, aes_gcm_precomp_256_vaes_avx512,
                           aes_gcm_enc_256_vaes_avx512, aes_gcm_dec_256_vaes_avx512};
constexpr Routines kAvx2{aes_keyexp_256_enc_avx2, aes_gcm_precomp_256_avx_gen4, aes_gcm_enc_256_avx_gen4,
                         aes_gcm_dec_256_avx_gen4};

bool has_avx2() {
  return __builtin_cpu_supports("aes") && __builtin_cpu_supports("pclmul") &&
         __builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2");
}

bool has_avx512() {
  return __builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq") &&
         __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
         __builtin_cpu_supports("avx512dq");
}

class VectorCipher final : public Cipher {
 public:
  VectorCipher(const Secret& key, const Routines& routines) : routines_(routines) {
    routines.expand(key.data(), key_.expanded_keys);
    routines.prepare(&key_);
  }
  ~VectorCipher() override { sodium_memzero(&key_, sizeof key_); }

  void seal(uint64_t counter, Associated associated, Text text) const override {
    run(routines_.seal, counter, associated, text, tag_of(text));
  }

  bool open(uint64_t counter, Associated associated, Text text) const override {
    std::array<uint8_t, kTagSize> expected{};
    run(routines_.open, counter, associated, text, expected.data());
    return crypto_verify_16(expected.data(), tag_of(text)) == 0;
  }

 private:
  void run(decltype(Routines::seal) routine, uint64_t counter, Associated associated, Text text,
           uint8_t* tag) const {
    alignas(64) gcm_context_data context;
    routine(&key_, &context, text.data(), text.data(), text.size(), Nonce(counter).data(), associated.data(),
            associated.size(), tag, kTagSize);
  }

  const Routines& routines_;
  alignas(64) gcm_key_data key_;
};
#endif

class SodiumCipher final : public Cipher {
 public:
  static bool available() { return sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() == 1; }

  explicit SodiumCipher(const Secret& key) { crypto_aead_aes256gcm_beforenm(&key_, key.data()); }
  ~SodiumCipher() override { sodium_memzero(&key_, sizeof key_); }

  void seal(uint64_t counter, Associated associated, Text text) const override {
    crypto_aead_aes256gcm_encrypt_afternm(text.data(), nullptr, text.data(), text.size(), associated.data(),
                                          associated.size(), nullptr, Nonce(counter).data(), &key_);
  }

  bool open(uint64_t counter, Associated associated, Text text) const override {
    return crypto_aead_aes256gcm_decrypt_afternm(text.data(), nullptr, nullptr, text.data(),
                                                 text.size() + kTagSize, associated.data(), associated.size(),
                                                 Nonce(counter).data(), &key_) == 0;
  }

 private:
  crypto_aead_aes256gcm_state key_;
};

class OpensslCipher final : public Cipher {
 public:
  explicit OpensslCipher(const Secret& key) {
    WICK_CHECK(EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, key.data(), nullptr, 1) == 1);
  }

  void seal(uint64_t counter, Associated associated, Text text) const override {
    WICK_CHECK(run(true, counter, associated, text));
  }
  bool open(uint64_t counter, Associated associated, Text text) const override {
    return run(false, counter, associated, text);
  }

 private:
  bool run(bool sealing, uint64_t counter, Associated associated, Text text) const {
    const std::scoped_lock lock(mutex_);
    EVP_CIPHER_CTX* context = context_.get();
    int written = 0;
    return EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, Nonce(counter).data(), sealing ? 1 : 0) ==
               1 &&
           EVP_CipherUpdate(context, nullptr, &written, associated.data(), associated.size()) == 1 &&
           EVP_CipherUpdate(context, text.data(), &written, text.data(), text.size()) == 1 &&
           (sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagSize, tag_of(text)) == 1) &&
           EVP_CipherFinal_ex(context, tag_of(text), &written) == 1 &&
           (!sealing || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_GET_TAG, kTagSize, tag_of(text)) == 1);
  }

  mutable std::mutex mutex_;
  std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context_{EVP_CIPHER_CTX_new(),
                                                                           EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<Cipher> Cipher::create(const Secret& key, Library best) {
#ifdef WICK_IPSEC_MB
  if (!is_known_ipsec_mb()) best = std::max(best, Library::sodium);
  if (best == Library::ipsec_mb && has_avx512()) return std::make_unique<VectorCipher>(key, kAvx512);
  if (best <= Library::ipsec_mb_avx2 && has_avx2()) return std::make_unique<VectorCipher>(key, kAvx2);
#endif
  if (best <= Library::sodium && SodiumCipher::available()) return std::make_unique<SodiumCipher>(key);
  return std::make_unique<OpensslCipher>(key);
}

}  // namespace wick::kernel

// Makes well-formed messages of any type in Wick's .proto files, with hostile values in their fields.
//
// Chance alone would never pass a check, so most values are ones that were seen in a field of the same name.
#pragma once

#include <map>
#include <random>
#include <string>
#include <vector>

#include "fuzz/schema.pb.h"

namespace wick::fuzz {

struct Method {
  std::string service;
  Schema::Method schema;
  uint32_t operation = 0;
};

// Those of every service, and the four that every object answers, whose service is "Object".
const std::vector<Method>& all_methods();

class Dice {
 public:
  explicit Dice(uint32_t seed) : engine_(seed) {}

  uint64_t below(uint64_t limit) { return engine_() % limit; }
  bool one_in(uint64_t times) { return below(times) == 0; }
  template <typename Values>
  const auto& among(const Values& values) {
    return values[below(std::size(values))];
  }

 private:
  std::mt19937_64 engine_;
};

class Messages {
 public:
  // `type` is a full name, such as ".wick.proto.Info".
  std::string make(const std::string& type, Dice& dice, int depth = 0) const;
  // The message with some of its fields replaced or added to.
  std::string spoil(const std::string& type, std::string message, Dice& dice, int depth = 0) const;

  // Keeps a message and all the values in it, for use in later ones.
  void learn(const std::string& type, std::string_view message);
  void learn_bytes(const std::string& field, std::string value);
  const std::vector<std::string>& seen(const std::string& field) { return bytes_[field]; }

 private:
  std::string add_fields(const std::string& type, std::string message, bool only_some, Dice& dice,
                         int depth) const;
  uint64_t number_for(const Schema::Field& field, Dice& dice) const;
  std::string bytes_for(const Schema::Field& field, Dice& dice) const;

  // By the name of a field or a type.
  std::map<std::string, std::vector<std::string>> bytes_;
  std::map<std::string, std::vector<uint64_t>> numbers_;
};

}  // namespace wick::fuzz

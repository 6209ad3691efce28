// The jobs of a studio's programmers: compiles, links, builds and unpacking.
#include <fmt/format.h>

#include <cmath>

#include "tools/bench/studio/kinds.h"

namespace wick::bench {
namespace {

constexpr size_t kHeaders = 600;
constexpr size_t kSearchPathLength = 8;
constexpr size_t kObjects = 300;
constexpr size_t kObjectsLinked = 150;
constexpr size_t kFilesUnpacked = 80;
constexpr size_t kSourcesMade = 3;

std::string filler(std::string_view start, uint64_t lines, Random& random) {
  std::string text;
  for (; lines > 0; --lines) {
    text += fmt::format("{} {:016x} {:016x} {:016x} {:016x}\n", start, random.next(), random.next(),
                        random.next(), random.next());
  }
  return text;
}

// From 1 to 6 KB each, for C and C++ alike.
Recipe make_headers(Random& random) {
  Recipe recipe;
  for (size_t index = 0; index < kHeaders; ++index) {
    std::string text = fmt::format("#ifndef PART{0}_H\n#define PART{0}_H\n#define PART{0} {1}u\n", index,
                                   random.below(UINT32_MAX));
    for (uint64_t count = 4 + random.below(20); count > 0; --count)
      text += filler("//", 3, random) + fmt::format("int part{}_step{}(int, long);\n", index, count);
    recipe.files.push_back(
        {fmt::format("include/lib{}/part{}.h", index % kSearchPathLength, index), text + "#endif\n"});
  }
  return recipe;
}

// It includes from 20 to `most` headers, the popular ones more often.
std::string make_source(double most, Random& random) {
  static const Zipf kPopularity(kHeaders);
  const auto count = static_cast<size_t>(20 * std::pow(most / 20, uniform(random)));
  std::string text;
  std::string sum = fmt::format("{}u", random.below(UINT32_MAX));
  for (const size_t index : kPopularity.choose_distinct(count, random)) {
    text += fmt::format("#include <part{}.h>\n", index);
    sum += fmt::format(" + PART{}", index);
  }
  return text + fmt::format("unsigned f{:x}(unsigned x) {{ return x * ({}); }}\n", random.next(), sum);
}

std::vector<std::string> search_path() {
  std::vector<std::string> options;
  options.reserve(kSearchPathLength);
  for (size_t index = 0; index < kSearchPathLength; ++index)
    options.push_back(fmt::format("-Iinclude/lib{}", index));
  return options;
}

void plan_compile(PlannedJob& job, const Setting& setting, std::vector<std::string> compiler,
                  const std::string& suffix) {
  add_fresh(job, setting.work + suffix, make_source(200, setting.random));
  job.outputs = {setting.work + ".o"};
  job.arguments = std::move(compiler);
  for (std::string& option : search_path()) job.arguments.push_back(std::move(option));
  job.arguments.insert(job.arguments.end(), {"-c", setting.work + suffix, "-o", job.outputs[0]});
}

void plan_gcc(PlannedJob& job, const Setting& setting) { plan_compile(job, setting, {"g++"}, ".cc"); }
void plan_clang(PlannedJob& job, const Setting& setting) { plan_compile(job, setting, {"clang++"}, ".cc"); }

Recipe install_toolchain(Random& /*random*/) {
  return {.script = std::string(kBundle) + R"sh(
bundle /usr/bin/gcc gcc/bin/gcc gcc/lib
bundle "$(gcc -print-prog-name=cc1)" gcc/libexec/cc1 gcc/lib
bundle /usr/bin/as gcc/libexec/as gcc/lib
)sh"};
}

void plan_toolchain(PlannedJob& job, const Setting& setting) {
  const std::string home = setting.software + "/gcc";
  plan_compile(job, setting, {home + "/bin/gcc", "-B" + home + "/libexec/"}, ".c");
  job.environment.push_back("LD_LIBRARY_PATH=" + home + "/lib");
}

Recipe install_wrapper(Random& /*random*/) {
  return {
      .files = {{"wrappers/flags.sh", "STUDIO_FLAGS='-O1 -fPIC -Wall'\n"},
                {"wrappers/c++", "#!/bin/sh\n. \"$(dirname \"$0\")/flags.sh\"\ng++ $STUDIO_FLAGS \"$@\"\n"}},
      .script = "chmod +x wrappers/c++"};
}

void plan_wrapper(PlannedJob& job, const Setting& setting) {
  plan_compile(job, setting, {setting.software + "/wrappers/c++"}, ".cc");
}

void plan_make(PlannedJob& job, const Setting& setting) {
  std::string objects;
  for (size_t index = 0; index < kSourcesMade; ++index) {
    add_fresh(job, fmt::format("{}-{}.c", setting.work, index), make_source(60, setting.random));
    job.leavings.push_back(fmt::format("{}-{}.o", setting.work, index));
    objects += " " + job.leavings.back();
  }
  job.outputs = {setting.work + ".a"};
  add_fresh(job, setting.work + ".mk",
            fmt::format("CPPFLAGS = {}\n{}:{}\n\t$(AR) rcsD $@ $^\n", fmt::join(search_path(), " "),
                        job.outputs[0], objects));
  job.arguments = {"make", "--silent", "-f", setting.work + ".mk"};
}

// From 2 to 30 KB once assembled.
std::string make_assembly(Random& random) {
  std::string text = ".section .note.GNU-stack,\"\",@progbits\n.data\n";
  for (uint64_t symbols = 8 + random.below(100); symbols > 0; --symbols) {
    text += fmt::format(".globl s{0:x}\ns{0:x}:\n.fill 24, 8, {1}\n", random.next(), random.below(INT32_MAX));
  }
  return text;
}

Recipe make_objects(Random& random) {
  Recipe recipe = {.script =
                       R"(cd objects; for each in *.s; do as "$each" -o "${each%.s}.o"; done; rm ./*.s)"};
  for (size_t index = 0; index < kObjects; ++index)
    recipe.files.push_back({fmt::format("objects/unit{}.s", index), make_assembly(random)});
  return recipe;
}

void plan_link(PlannedJob& job, const Setting& setting) {
  static const Zipf kPopularity(kObjects);
  job.recipe = {.files = {{setting.work + ".s", make_assembly(setting.random)}},
                .script = fmt::format("as {0}.s -o {0}.o", setting.work)};
  job.fresh = {{setting.work + ".o", ""}};
  job.outputs = {setting.work + ".so"};
  job.arguments = {"ld.lld", "--threads=2", "-shared", "-o", job.outputs[0], setting.work + ".o"};
  for (const size_t index : kPopularity.choose_distinct(kObjectsLinked - 1, setting.random))
    job.arguments.push_back(fmt::format("objects/unit{}.o", index));
}

void plan_unpack(PlannedJob& job, const Setting& setting) {
  for (size_t index = 0; index < kFilesUnpacked; ++index) {
    job.outputs.push_back(fmt::format("{}/part{}/note{}.txt", setting.work, index % 4, index));
    job.recipe.files.push_back(
        {job.outputs.back(), filler("#", 4 + setting.random.below(80), setting.random)});
  }
  const size_t slash = setting.work.rfind('/');
  const std::string folder = setting.work.substr(0, slash);
  job.recipe.script = fmt::format("tar -cf {0}.tar -C {1} {2}; rm -r {0}", setting.work, folder,
                                  setting.work.substr(slash + 1));
  job.fresh = {{setting.work + ".tar", ""}};
  job.leavings = {setting.work};
  job.arguments = {"tar", "--no-same-owner", "-xf", setting.work + ".tar", "-C", folder};
}

constexpr Kind kKinds[] = {
    {"gcc", "g++", nullptr, make_headers, plan_gcc},
    {"clang", "clang", nullptr, make_headers, plan_clang},
    {"toolchain", "gcc", install_toolchain, make_headers, plan_toolchain},
    {"wrapper", "g++", install_wrapper, make_headers, plan_wrapper},
    {"make", "make and gcc", nullptr, make_headers, plan_make},
    {"link", "lld and binutils", nullptr, make_objects, plan_link},
    {"unpack", "tar", nullptr, nullptr, plan_unpack},
};

}  // namespace

std::span<const Kind> build_kinds() { return kKinds; }

}  // namespace wick::bench

// The jobs of a studio's artists: renders, filters, and the pipeline's scripts.
#include <fmt/format.h>

#include "tools/bench/name_work.h"
#include "tools/bench/studio/kinds.h"
#include "wick/bytes.h"

namespace wick::bench {
namespace {

constexpr size_t kPlates = 8;
constexpr size_t kTextures = 12;
constexpr size_t kSets = 8;
constexpr size_t kModules = 40;
constexpr size_t kAssets = 40'000;
constexpr size_t kGathered = 10;

// 1.5 MB each.
Recipe make_plates(Random& random) {
  Recipe recipe;
  for (size_t index = 0; index < kPlates; ++index)
    recipe.files.push_back({fmt::format("plates/plate{}.ppm", index), make_image(576, 432, 2, random)});
  return recipe;
}

// Lays a plate over a new frame of 1 MB, through another plate as the matte.
void plan_filter(PlannedJob& job, const Setting& setting) {
  const std::vector<size_t> plates = Zipf(kPlates).choose_distinct(2, setting.random);
  add_fresh(job, setting.work + ".ppm", make_image(480, 360, 2, setting.random));
  job.outputs = {setting.frame + ".ppm"};
  job.arguments = {"pamcomp",
                   "-linear",
                   fmt::format("-opacity={:.6f}", 0.2 + 0.7 * uniform(setting.random)),
                   fmt::format("-alpha=plates/plate{}.ppm", plates[0]),
                   fmt::format("plates/plate{}.ppm", plates[1]),
                   setting.work + ".ppm",
                   job.outputs[0]};
}

Recipe install_renderer(Random& /*random*/) {
  return {.script = std::string(kBundle) + "bundle /usr/bin/tachyon-nox tachyon/bin/tachyon tachyon/lib"};
}

std::string sphere(double x, double y, double z, double radius) {
  return fmt::format(
      "SPHERE CENTER {:.3f} {:.3f} {:.3f} RAD {:.3f}\nTEXTURE AMBIENT 0.2 DIFFUSE 0.7 SPECULAR 0.2 OPACITY "
      "1 ",
      x, y, z, radius);
}

Recipe make_sets(Random& random) {
  Recipe recipe;
  for (size_t index = 0; index < kTextures; ++index)
    recipe.files.push_back({fmt::format("textures/map{}.ppm", index), make_image(512, 512, 1, random)});
  for (size_t index = 0; index < kSets; ++index) {
    std::string text;
    for (int count = 0; count < 1000; ++count) {
      const double x = 16 * uniform(random) - 8;
      const double y = 9 * uniform(random) - 4.5;
      text += sphere(x, y, 2 + 3 * uniform(random), 0.15);
      text += fmt::format("COLOR {:.3f} 0.5 0.5 TEXFUNC 0\n", uniform(random));
    }
    recipe.files.push_back({fmt::format("sets/set{}.dat", index), text});
  }
  return recipe;
}

// Ray-traces a new scene, which has one of the show's sets and four of its textures.
void plan_render(PlannedJob& job, const Setting& setting) {
  Random& random = setting.random;
  std::string scene = fmt::format(
      "BEGIN_SCENE\nRESOLUTION 320 180\nCAMERA ZOOM 1 ASPECTRATIO 1 ANTIALIASING 0 RAYDEPTH 3\n"
      "CENTER {:.4f} 0 -7 VIEWDIR 0 0 1 UPDIR 0 1 0 END_CAMERA\nLIGHT CENTER 4 6 -8 RAD 0.2 COLOR 1 1 1\n",
      uniform(random) - 0.5);
  scene += fmt::format("INCLUDE sets/set{}.dat\n", Zipf(kSets).choose(random));
  for (double x = -3.3; const size_t texture : Zipf(kTextures).choose_distinct(4, random)) {
    scene += sphere(x, 0, 0, 1);
    scene += fmt::format(
        "COLOR 1 1 1 TEXFUNC 8 textures/map{}.ppm CENTER {:.3f} 0 0 ROTATE 0 0 0 SCALE 1 1 1\n", texture, x);
    x += 2.2;
  }
  add_fresh(job, setting.work + ".dat", scene + "END_SCENE\n");
  job.outputs = {setting.frame + ".ppm"};
  const std::string home = setting.software + "/tachyon";
  job.arguments = {home + "/bin/tachyon", setting.work + ".dat", "-numthreads", "1", "-format", "PPM", "-o",
                   job.outputs[0]};
  job.environment.push_back("LD_LIBRARY_PATH=" + home + "/lib");
}

// The interpreter finds its standard library beside it. The copies keep their times, on which the compiled
// modules depend. A file that does not compile is no module, and some are there as test data.
Recipe install_python(Random& /*random*/) {
  return {.script = std::string(kBundle) + R"sh(
bundle /usr/bin/python3 python/bin/python3 python/lib
standard=$(/usr/bin/python3 -c 'import os; print(os.path.dirname(os.__file__))')
tar -c --exclude=test --exclude='config-*' --exclude=sitecustomize.py -C "${standard%/*}" "${standard##*/}" |
  tar -x -C python/lib
python/bin/python3 -c 'import compileall; compileall.compile_dir("python/lib", quiet=2)'
)sh"};
}

constexpr std::string_view kPublish =
    R"(import argparse, csv, dataclasses, hashlib, importlib, json, logging, pathlib, sys

parser = argparse.ArgumentParser()
parser.add_argument("shot", type=pathlib.Path)
parser.add_argument("report", type=pathlib.Path)
options = parser.parse_args()
if json.__file__.startswith("/usr/lib/"):
    sys.exit("this is not the studio's own Python")
shot = json.loads(options.shot.read_text())
steps = [importlib.import_module(f"steps.step{index}") for index in shot["steps"]]
with options.report.open("w") as report:
    csv.writer(report).writerows(
        [cut, hashlib.sha1(str([step.rule0(cut) for step in steps]).encode()).hexdigest()] for cut in shot["cuts"])
)";

Recipe make_pipeline(Random& random) {
  Recipe recipe = {
      .files = {{"pipeline/publish.py", std::string(kPublish)}, {"pipeline/steps/__init__.py", ""}},
      .script = "/usr/bin/python3 -m compileall -q pipeline/steps"};
  for (size_t index = 0; index < kModules; ++index) {
    std::string text;
    for (uint64_t rule = 10 + random.below(60); rule-- > 0;)
      text += fmt::format("def rule{}(cut):\n    return cut ^ {}\n\n\n", rule, random.next());
    recipe.files.push_back({fmt::format("pipeline/steps/step{}.py", index), text});
  }
  return recipe;
}

void plan_python(PlannedJob& job, const Setting& setting) {
  std::vector<uint64_t> cuts(200);
  for (uint64_t& cut : cuts) cut = setting.random.next();
  add_fresh(job, setting.work + ".json",
            fmt::format(R"({{"steps": [{}], "cuts": [{}]}})",
                        fmt::join(Zipf(kModules).choose_distinct(15, setting.random), ", "),
                        fmt::join(cuts, ", ")));
  job.outputs = {setting.work + ".csv"};
  const std::string home = setting.software + "/python";
  job.arguments = {home + "/bin/python3", "pipeline/publish.py", setting.work + ".json", job.outputs[0]};
  job.environment.push_back("LD_LIBRARY_PATH=" + home + "/lib");
}

// As pipelines do, it writes under a temporary name and renames.
constexpr std::string_view kMakeProxy = R"sh(#!/bin/bash
set -euo pipefail
for settings in config/*.sh; do source "$settings"; done
mkdir -p "$(dirname "$2")"
pamscale -width "$PROXY_WIDTH" "$1" | pnmgamma "$PROXY_GAMMA" | pnmtopng > "$2.partial"
mv "$2.partial" "$2"
)sh";

Recipe install_scripts(Random& /*random*/) {
  return {.files = {{"scripts/make-proxy", std::string(kMakeProxy)}},
          .script = "chmod +x scripts/make-proxy"};
}

Recipe make_settings(Random& random) {
  return {.files = {{"config/colour.sh", fmt::format("PROXY_GAMMA={:.3f}\n", 1.8 + uniform(random))},
                    {"config/format.sh", fmt::format("PROXY_WIDTH={}\n", 150 + random.below(20))}}};
}

void plan_script(PlannedJob& job, const Setting& setting) {
  add_fresh(job, setting.work + ".ppm", make_image(480, 270, 1, setting.random));
  job.outputs = {setting.frame + "/proxy.png"};
  job.leavings = {setting.frame};
  job.arguments = {setting.software + "/scripts/make-proxy", setting.work + ".ppm", job.outputs[0]};
}

// About 5 MB.
Recipe make_database(Random& random) {
  return {.script = fmt::format(
              "sqlite3 assets.db \"CREATE TABLE asset(id INTEGER PRIMARY KEY, digest TEXT);"
              "INSERT INTO asset SELECT value, hex(sha3(value + {}, 384)) FROM generate_series(0, {});\"",
              random.below(UINT32_MAX), kAssets)};
}

// Scattered reads of a large file. It is a published one, which needs no locks.
void plan_query(PlannedJob& job, const Setting& setting) {
  std::vector<uint64_t> assets(60);
  for (uint64_t& asset : assets) asset = setting.random.below(kAssets);
  job.outputs = {setting.work + ".txt"};
  add_fresh(job, setting.work + ".sql",
            fmt::format(".output {}\nSELECT * FROM asset WHERE id IN ({});\n", job.outputs[0],
                        fmt::join(assets, ", ")));
  job.arguments = {"sqlite3", "-bail", "file:assets.db?immutable=1", ".read " + setting.work + ".sql"};
}

// Joins files from anywhere in the archive, so that no cache is likely to have them.
void plan_gather(PlannedJob& job, const Setting& setting) {
  job.outputs = {setting.work + ".bin"};
  job.arguments = {"sh", "-c", R"(cat "$@" > "$0")", job.outputs[0]};
  for (size_t count = 0; count < kGathered; ++count) {
    const auto name = TreeName::numbered(setting.random.below(setting.archived_files));
    const std::string path =
        fmt::format("../{}/{}/{}", kArchiveFolder, name.branch(), fmt::join(name.path_in_branch(), "/"));
    job.recipe.files.push_back({path, name.contents()});
    job.arguments.push_back(path);
  }
}

constexpr Kind kGather = {"gather", "coreutils", nullptr, nullptr, plan_gather};

constexpr Kind kKinds[] = {
    {"render", "tachyon-bin-nox", install_renderer, make_sets, plan_render},
    {"filter", "netpbm", nullptr, make_plates, plan_filter},
    {"python", "python3", install_python, make_pipeline, plan_python},
    {"script", "netpbm", install_scripts, make_settings, plan_script},
    {"query", "sqlite3", nullptr, make_database, plan_query},
};

}  // namespace

std::string make_image(size_t width, size_t height, size_t sample_bytes, Random& random) {
  std::vector<uint8_t> samples(width * height * 3 * sample_bytes);
  random.fill(samples);
  return fmt::format("P6\n{} {}\n{}\n{}", width, height, (1U << 8 * sample_bytes) - 1, view_of(samples));
}

std::span<const Kind> shot_kinds() { return kKinds; }
const Kind& archive_kind() { return kGather; }

}  // namespace wick::bench

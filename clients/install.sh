#!/usr/bin/env bash
# Usage: clients/install.sh python|node|java DIRECTORY
#
# Builds a copy of one library into its package, and installs that in DIRECTORY/LANGUAGE with its test programs and its
# example. "DIRECTORY/LANGUAGE/run PROGRAM ARGUMENT..." starts one, and "DIRECTORY/LANGUAGE/lint" runs the linter and the
# type checker. Python and Java use only Debian's packages, which .ci/run lists.
set -euo pipefail
readonly language=$1
repository=$(realpath "$(dirname "$0")/..")
output=$(realpath -m "$2/$language")
source=$output/clients/$language
mkdir -p "$source" "$output/proto/onelog" "$output/programs"
cp -r "$repository/proto/onelog/v1" "$output/proto/onelog"
cd "$repository/clients/$language"
tar --create --dereference --exclude-from=../.gitignore . | tar --extract --directory="$source"
cd "$source"

write_script() {
  printf '#!/usr/bin/env bash\nset -euo pipefail\ncd %q\n%s\n' "$2" "$3" >"$output/$1"
  chmod +x "$output/$1"
}

# shellcheck disable=SC2016 # The scripts expand their own arguments.
case $language in
python)
  python=${PYTHON:-/usr/bin/python3}
  "$python" -m build --no-isolation
  "$python" -m pip install --quiet --no-deps --no-index --target "$output/programs" dist/*.whl
  cp tests/*.py examples/*.py "$output/programs"
  write_script run "$output/programs" "exec '$python'"' -W error::ResourceWarning "$1.py" "${@:2}"'
  write_script lint "$source" "'$python' -m flake8 src tests examples setup.py
cd ../../programs && mypy --strict --cache-dir=/dev/null --config-file ../clients/python/pyproject.toml onelog ./*.py"
  ;;
node)
  npm ci --ignore-scripts
  npm pack --pack-destination "$output"
  npx --no -- tsc --project test
  cd "$output/programs"
  echo '{"private": true, "type": "module"}' >package.json
  npm install --ignore-scripts --prefer-offline "$output"/*.tgz
  cp -r "$source"/build/* .
  write_script run "$output/programs" 'exec node ./*/"$1".js "${@:2}"'
  write_script lint "$source" "npm run lint"
  ;;
java)
  # Maven writes to its local repository, so it gets links to the files of Debian's.
  cp --recursive --symbolic-link /usr/share/maven-repo "$output/maven-repo"
  MAVEN_OPTS=-XX:TieredStopAtLevel=1 mvn --batch-mode --quiet --offline -Dmaven.repo.local="$output/maven-repo" compile jar:jar
  rm -r "$output/maven-repo"
  cp target/*.jar "$output/onelog.jar"
  class_path=$output/onelog.jar:/usr/share/java/protobuf.jar
  javac -encoding UTF-8 -Xlint:all,-path -Werror -cp "$class_path" -d "$output/programs" tests/*.java examples/*.java
  write_script run "$output/programs" "exec java -cp '.:$class_path'"' "${1^}" "${@:2}"'
  write_script lint "$source" "checkstyle -c checkstyle.xml src tests examples
javac -encoding UTF-8 -Xlint:all,-path -Werror -cp '$class_path' -d target/classes src/main/java/com/dorellpay/onelog/*.java"
  ;;
*)
  echo "the language is '$language', expected python, node or java" >&2
  exit 2
  ;;
esac

package main

import (
	"cmp"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"slices"
	"strings"
)

// selectionVariable is the environment variable that names the active mutation of a shared binary.
const selectionVariable = "SELECTED_MUTATION"

// sourceFile is a parsed Go file. A position is its byte offset plus one.
type sourceFile struct {
	*ast.File
	text string
}

func parseSource(path, text string) (sourceFile, error) {
	file, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return sourceFile{file, text}, err
}

func (f sourceFile) getText(start, end token.Pos) string { return f.text[start-1 : end-1] }

// listDeclarations returns the declarations that are not imports.
func (f sourceFile) listDeclarations() []ast.Decl {
	return slices.DeleteFunc(slices.Clone(f.Decls), func(declaration ast.Decl) bool {
		generic, isGeneric := declaration.(*ast.GenDecl)
		return isGeneric && generic.Tok == token.IMPORT
	})
}

func (f sourceFile) listImports() (imports []string) {
	for _, current := range f.Imports {
		imports = append(imports, f.getText(current.Pos(), current.End()))
	}
	return imports
}

// variant is the effect of one mutation on one file.
type variant struct {
	mutationName string
	// bodies has the mutated body of each changed function of the original file.
	bodies  map[*ast.FuncDecl]string
	imports []string
}

// findVariant returns false unless mutated differs from original only in function bodies and imports.
func findVariant(mutationName string, original, mutated sourceFile) (variant, bool) {
	result := variant{mutationName, map[*ast.FuncDecl]string{}, mutated.listImports()}
	originals, others := original.listDeclarations(), mutated.listDeclarations()
	if len(originals) != len(others) {
		return variant{}, false
	}
	for index, declaration := range originals {
		if original.getText(declaration.Pos(), declaration.End()) == mutated.getText(others[index].Pos(), others[index].End()) {
			continue
		}
		before, wasFunction := declaration.(*ast.FuncDecl)
		after, isFunction := others[index].(*ast.FuncDecl)
		if !wasFunction || !isFunction || original.getText(before.Pos(), before.Type.End()) != mutated.getText(after.Pos(), after.Type.End()) {
			return variant{}, false
		}
		result.bodies[before] = mutated.getText(after.Body.Pos(), after.Body.End())
		// recover works only in the function that was deferred, and a file can have several functions named init.
		if strings.Contains(result.bodies[before], "recover()") || before.Name.Name == "init" {
			return variant{}, false
		}
	}
	return result, len(result.bodies) > 0
}

// sourceEdits has the text to insert before each position.
type sourceEdits map[token.Pos]string

// nameFields returns the names of fields, and adds the edits that give a name to each that has none.
func (e sourceEdits) nameFields(fields *ast.FieldList) (names []string) {
	if fields == nil {
		return nil
	}
	for _, field := range fields.List {
		if len(field.Names) == 0 {
			names = append(names, fmt.Sprint("unnamed", field.Pos()))
			e[field.Pos()] = names[len(names)-1] + " "
		}
		for _, name := range field.Names {
			if name.Name == "_" {
				e[name.Pos()] = fmt.Sprint("unnamed", name.Pos())
			}
			names = append(names, e[name.Pos()]+name.Name)
		}
		if _, isVariadic := field.Type.(*ast.Ellipsis); isVariadic {
			names[len(names)-1] += "..."
		}
	}
	return names
}

// addDispatch makes function start with a call of its copy with the name copyName, if condition holds.
func (e sourceEdits) addDispatch(function *ast.FuncDecl, condition, copyName string) {
	call := strings.Join(append(e.nameFields(function.Recv), copyName), ".")
	if function.Type.TypeParams != nil {
		call += "[" + strings.Join(e.nameFields(function.Type.TypeParams), ", ") + "]"
	}
	call += "(" + strings.Join(e.nameFields(function.Type.Params), ", ") + ")"
	if function.Type.Results.NumFields() == 0 {
		call += "; return"
	} else {
		call = "return " + call
	}
	e[function.Body.Lbrace+1] += fmt.Sprintf(" if %s { %s };", condition, call)
}

// mergeVariants returns a file that behaves as the variant that selectionVariable names, and otherwise as original.
// Each changed function gets a mutated copy, and a dispatch at its start. The original lines keep their numbers.
// fileID must be unique in the package.
func mergeVariants(original sourceFile, fileID int, variants []variant) string {
	edits, imports := sourceEdits{}, original.listImports()
	edits[original.Name.End()] = `; import mutationos "os"`
	var appendix strings.Builder
	for index, current := range variants {
		for _, specification := range current.imports {
			if !slices.Contains(imports, specification) {
				imports = append(imports, specification)
				edits[original.Name.End()] += "; import " + specification
			}
		}
		condition := fmt.Sprintf("isMutated%dIn%d", index, fileID)
		fmt.Fprintf(&appendix, "\nvar %s = mutationos.Getenv(%q) == %q\n", condition, selectionVariable, current.mutationName)
		for _, function := range slices.SortedFunc(maps.Keys(current.bodies), func(a, b *ast.FuncDecl) int { return cmp.Compare(a.Pos(), b.Pos()) }) {
			copyName := fmt.Sprintf("mutated%d_%s", index, function.Name.Name)
			edits.addDispatch(function, condition, copyName)
			// The compiler then reports an error in the copy under the mutation's name.
			fmt.Fprintf(&appendix, "\n//line mutation-%s:1\n%s%s%s%s\n", current.mutationName, original.getText(function.Pos(), function.Name.Pos()),
				copyName, original.getText(function.Name.End(), function.Body.Pos()), current.bodies[function])
		}
	}
	var merged strings.Builder
	start := token.Pos(1)
	for _, position := range slices.Sorted(maps.Keys(edits)) {
		merged.WriteString(original.getText(start, position) + edits[position])
		start = position
	}
	return merged.String() + original.text[start-1:] + appendix.String()
}
